# A call lost an argument that was written out of the schema's order

**Status:** fixed

**How it showed.** Under a schema of `path`, `offset` and `limit`, a model that wrote `limit` first could only end its call. The call was valid, and read the wrong
lines. Nested objects and the optional keys of a JSON answer were lost in the same way.

**Cause.** llguidance's rules for JSON hold keys to the schema's order, and our rules for tags copied that.

**Fix.** We write the rules for objects ourselves, with a bit for each key that has come. [The journal](../key-order.md) has the options.

**Test.** `crates/chat/src/grammar/tests/key_order.rs`.

[Some objects still kept the order](grammar-key-order-still-loses-arguments.md) after this.
