// A page of integers, in the order in which tensor cores take them. Dimensions come in *slices* of 64. Each key-value head has:
//
// for each slice of its keys, which are 16 * high + low - 8:
//     high[position][dimension], signed bytes, and then
//     low[position][dimension / 8][dimension % 4][dimension / 4 % 2], unsigned nibbles;
// for each slice of its values, unless those are the `high` of its keys:
//     [dimension % 8][dimension / 8][position / 2 % 4][position / 8][position % 2], signed bytes;
// and the floats scales[2][position]: of the key and the value, or else of the key's two parts.

// In units of 16 bytes.
static const int KEY_VECTORS = 384, VALUE_VECTORS = 256, SCALE_VECTORS = 32;

FN uint4* high_of(uint4* keys, int slice, int slot) { return keys + (slice * KEY_VECTORS + slot * 4); }
FN uint4* low_of(uint4* keys, int slice, int slot) { return keys + (slice * KEY_VECTORS + 256 + slot * 2); }
