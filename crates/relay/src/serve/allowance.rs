//! `--memory`: what a user allows a command to take.

use std::fmt;
use std::str::FromStr;

use bytesize::ByteSize;

/// Written as `64GB`, or with a card's memory first as `12GB+64GB`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Allowance {
    /// Of each GPU's, if that is given apart.
    pub card: Option<u64>,
    /// Of the machine's own.
    pub own: u64,
}

impl Allowance {
    /// One amount stands for either.
    pub fn on_gpu(self) -> u64 {
        self.card.unwrap_or(self.own)
    }

    pub fn in_all(self) -> u64 {
        self.own.saturating_add(self.card.unwrap_or(0))
    }
}

impl From<ByteSize> for Allowance {
    fn from(size: ByteSize) -> Allowance {
        Allowance { card: None, own: size.0 }
    }
}

impl FromStr for Allowance {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Allowance, Self::Err> {
        let bytes = |text: &str| {
            text.trim().parse::<ByteSize>().map(|size| size.0).map_err(
                |_| "give a size such as 4GB, or a card's memory and then the machine's, such as 12GB+64GB",
            )
        };
        let (card, own) = text.split_once('+').map_or((None, text), |(card, own)| (Some(card), own));
        Ok(Allowance { card: card.map(bytes).transpose()?, own: bytes(own)? })
    }
}

impl fmt::Display for Allowance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sizes =
            self.card.into_iter().chain([self.own]).map(|bytes| ByteSize(bytes).display().si().to_string());
        f.pad(&Vec::from_iter(sizes).join(" + "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_card_comes_first_and_nothing_else_is_taken() {
        let said = |text: &str| text.parse::<Allowance>().map(|it| it.to_string()).ok();
        assert_eq!(
            ["4GB", "12GB + 64GB"].map(said),
            ["4.0 GB", "12.0 GB + 64.0 GB"].map(|it| Some(it.into()))
        );
        assert_eq!(["", "+4GB", "4GB+", "1GB+2GB+3GB", "card+4GB"].map(said), [const { None }; 5]);
    }
}
