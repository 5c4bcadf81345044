// A copy of the conversations that is synced to the disk.
//
// A browser writes `localStorage` out seconds later or more, and tells of no failure then. IndexedDB can be asked to sync, and says
// when it has. It holds each entry under the same key, and null for one that was removed.

const STORE = "entries";

const database = new Promise((resolve, reject) => {
  const request = indexedDB.open("chats");
  request.onupgradeneeded = () => request.result.createObjectStore(STORE);
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error);
});

/** Writes these pairs of a key and a text, all or none, and resolves once they are on the disk. */
export function write(entries) {
  return transact("readwrite", (store) => entries.forEach(([key, text]) => store.put(text, key)));
}

/** All such pairs. */
export async function read() {
  const [keys, texts] = await transact("readonly", (store) => [store.getAllKeys(), store.getAll()]);
  return keys.result.map((key, index) => [key, texts.result[index]]);
}

async function transact(mode, work) {
  const transaction = (await database).transaction(STORE, mode, { durability: "strict" });
  const result = work(transaction.objectStore(STORE));
  // Left to itself it would wait for the page, which may be closing.
  transaction.commit();
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => resolve(result);
    transaction.onabort = () => reject(transaction.error);
  });
}
