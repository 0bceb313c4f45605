# Cryptographic libraries

A relaying receiver opens, hashes and seals every byte. The figures are medians of three short interleaved runs of
`build/bench/micro/micro_benchmark`, on one core of a heavily loaded AMD EPYC with AVX-512, VAES and SHA instructions.

| Operation | OpenSSL 3.0 (GiB/s) | With IPsec-MB 1.3 (GiB/s) |
| --- | --- | --- |
| AES-256-GCM, 1,400 B | 0.99 | 6.15 |
| AES-256-GCM, 8,900 B | 1.55 | 7.90 |
| AES-256-GCM, 65,000 B | 1.72 | 8.20 |
| SHA-256 of chunks of 8 to 56 KiB, batch of 256 KiB | 1.07 | 1.06 (too few chunks for the lanes) |
| The same, 512 KiB | 1.06 | 1.78 |
| The same, 1 MiB | 1.08 | 2.64 |
| The same, 4 MiB | 1.09 | 2.76 |

IPsec-MB is used on amd64, and OpenSSL elsewhere. A small program that has used both has 11.3 MiB resident, of which 1.4 MiB
is anonymous. Sealing and opening 1,472 B takes 0.63 us, or 6.9 us if the session key is not cached. Ed25519 takes 74 us to
sign and 169 us to verify.

## Multi-buffer SHA-256

- The job interface accepts 65,534 bytes and rejects 65,536. The unchecked interface gave correct digests for 1 MiB, but that
  is outside the library's contract, so longer inputs go to OpenSSL.
- Idle lanes cost as much as busy ones: 1, 4, 8, 16 and 17 inputs of 64 KiB gave 0.18, 0.66, 1.29, 2.58 and 1.50 GB/s, against
  0.9 for OpenSSL (one run each). An input is therefore hashed serially if it is more than a sixth of the remaining batch.

## Sessions

A session ends after 64 GiB. Its id has 96 random bits (design-review.md), and its counter starts at a random value, so that an id collision
repeats a nonce only if the counter ranges overlap too. Key ids have 16 bits and can collide within a key ring; the opener
restores the ciphertext after a failure and tries the next key.
