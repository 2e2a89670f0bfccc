# Activations on the wire

**The problem.** Before we began, a byte sent and received cost the test machines 5.7 ns of the core that should be multiplying, so one bit saved is worth
0.71 ns. (In training it [turned out to be 12 ns](executor.md#what-did-not-help), which favours the tighter codes still more.) The code must be lossless, or results would depend on where the model is cut.

There are three codes. *Plain* sends the floats as they are, *sparse* leaves out the zeros and sends a bitmap, and *tight* also packs signs and exponents.

`weft bench kernels WIRE`, on messages of 128 x 1000 made from normal random numbers. Activations are half zeros. Errors
are gated by them, and each row has its own scale. Times are for one core of an AMD EPYC, with the data in cache. The
last column adds the bytes at 5.7 ns. Values from real training have not been measured here.

| An element of | Code | Bits | Encode, ns | Decode, ns | In all, ns |
|---|---|--:|--:|--:|--:|
| Activations | plain | 32 | 0.07 | 0.07 | 22.9 |
| | sparse | 17.05 | 0.13 | 0.12 | 12.4 |
| | tight | 14.01 | 0.67 | 0.44 | 11.1 |
| Gated errors | sparse | 17.05 | 0.20 | 0.12 | 12.5 |
| | tight | 14.55 | 0.60 | 0.45 | 11.4 |
| Partial sums | plain | 32 | 0.07 | 0.07 | 22.9 |
| | sparse | 33.03 | 0.21 | 0.18 | 23.9 |
| | tight | 26.78 | 0.73 | 0.50 | 20.3 |

On a Xeon, tight took 0.59 to 0.87 ns to encode and 0.44 to 0.56 to decode. For activations, sparse pays once a byte costs
0.06 ns, and tight pays over sparse from 2.3 ns; for partial sums, over plain from 1.7 ns.

## Why this code

Mantissas are noise, so only zeros, signs and exponents can be saved. A normal variable's exponent has about 2.5 bits of
entropy, which puts the floor for activations near 1 + (23 + 2.5) / 2 = 13.8 bits. The alternatives were only priced on paper:

- A 4-bit offset from a common base, with the sign: 15 bits.
- Huffman codes would reach the floor, but the 0.25 bits left are worth 0.2 ns, far less than a scalar coder takes.

The lowest bit of the exponent is nearly random too, so the three low bytes travel as they are. Among the top bytes the
commonest symbol takes about half, the next half of the rest, and so on, which suits a unary code. Written level by level,
that is one vector comparison and one `Long.compress` for 64 values. Signs are sent only in rows that have a negative
value, and the bitmap only in rows that have both zeros and other values. Each row picks its own symbols, because one sample's errors can be orders of
magnitude below another's.

The bytes do not depend on vector width (`SameBitsTest`). A message carries its version, shape and length, and the
decoder checks every length before it reads (`MatrixCodecTest` cuts and damages a message at every byte). It has no checksum.

## Left on the table

The receiver of gated errors often holds the gate, so their bitmap, 1 bit of 14.55, could be left out.
