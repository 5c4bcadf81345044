//! What encrypts a connection's records once its handshake is over.

use std::io;

use aws_lc_rs::aead::{AES_256_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

pub const TAG_BYTES: usize = 16;

/// Whether this CPU has instructions for AES-GCM. Without them that is slower than ChaCha20, and its timing may leak the key.
pub fn has_aes() -> bool {
    cfg_select! {
        target_arch = "x86_64" => is_x86_feature_detected!("aes") && is_x86_feature_detected!("pclmulqdq"),
        target_arch = "aarch64" => std::arch::is_aarch64_feature_detected!("aes"),
        _ => false,
    }
}

/// One direction's, with Noise's nonces. `snow` could not change its cipher after the handshake, and copies each record.
pub struct Cipher {
    key: LessSafeKey,
    is_aes: bool,
    records: u64,
}

impl Cipher {
    pub fn new(key: &[u8; 32], is_aes: bool) -> Cipher {
        let algorithm = if is_aes { &AES_256_GCM } else { &CHACHA20_POLY1305 };
        let key = LessSafeKey::new(UnboundKey::new(algorithm, key).expect("both take 32 bytes"));
        Cipher { key, is_aes, records: 0 }
    }

    /// Appends `plain` to `record`, encrypted and with its tag.
    pub fn seal(&mut self, plain: &[u8], record: &mut Vec<u8>) -> io::Result<()> {
        let nonce = self.next_nonce();
        self.key.seal_out_of_place_append(nonce, Aad::empty(), plain, &[], record).map_err(io::Error::other)
    }

    /// Decrypts `sealed` into `plain`, which is shorter by just the tag.
    pub fn open(&mut self, sealed: &[u8], plain: &mut [u8]) -> io::Result<()> {
        let (nonce, (text, tag)) = (self.next_nonce(), sealed.split_at(plain.len()));
        self.key
            .open_separate_gather(nonce, Aad::empty(), text, tag, plain)
            .map_err(|_| io::Error::other("a record that the other side did not write"))
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&if self.is_aes {
            self.records.to_be_bytes()
        } else {
            self.records.to_le_bytes()
        });
        self.records = self.records.checked_add(1).expect("no connection lasts so long");
        Nonce::assume_unique_for_key(nonce)
    }
}
