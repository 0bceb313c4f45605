# Formats that can grow

## Problem

In 0.1.0 a struct's fields were encoded by position. Reading the code showed three consequences. One new field made
every message undecodable. A signature was checked by encoding the decoded value again, so an unknown field could not
survive forwarding. And a record that did not decode counted as missing, so a new field would have closed every job gate,
after which clean-up would have deleted the logs.

## Encoding

| Option | Outcome |
| --- | --- |
| Generated code (protobuf-lite) | Not built. It needs a schema beside each struct, conversions in both directions and a build step |
| Positional fields with a length, so that trailing ones can be skipped | Not built. Smallest, but a field can never be removed, and no other tool reads it |
| protozero behind the existing `visit_fields` | Chosen. No struct changed, and the library is header-only |

A missing field is zero, not the member's initializer: otherwise editing a default would change what old records mean.
The decoder requires ascending field numbers, which makes it one pass without a look-up table.

| One Request, encoded and decoded (`micro_benchmark`, three runs, AMD EPYC) | Bytes | Nanoseconds |
| --- | --- | --- |
| Positional | 82 | 413, 480, 460 |
| Tagged | 92 | 500, 578, 525 |

The allowance for a message's scalar fields rose from 200 to 240 bytes, so lists get 4% less of a datagram.

Each stored record is a struct of its own, but embeds the wire's `TransferIdentity` and `Notice`. The plan was to copy
those too. Then four fields were added to the identity, and every one had to be stored: a copy would have dropped them
silently. Tags already make an appended field harmless, and `stored_bytes_test.cpp` fails on any other change.

## Migration

| Option | Outcome |
| --- | --- |
| Rewrite the directory when the receiver starts | Not built. `wait` must read the old records before that restart anyway, and a full disk would fail the rewrite |
| Convert a record whenever it is read | Chosen. There is no intermediate state for a crash to leave. The conversion code must stay for as long as such records can exist |

Stored announcements of 0.1.0 cannot be signed again, so they keep their bytes and a format tag.

## Damaged or unknown

A checksum over the version byte would tell a flipped bit from a later format. It was rejected because a later release
may change the envelope too, and the two mistakes are not equal: one stops a receiver with a clear error, the other
deletes data. So any higher digit is "unknown".

With omitted zeros, an empty body is a valid record, and the CRC-32 of no bytes is 0. A file zeroed after its magic
would have been intact, so version 2 stores the checksum inverted.

## The pinned release

Unpacking an archive changes inode numbers and change times, which closes the gates. A file system image keeps both, but
needs root to mount. The test instead edits those values in the old records, still in the old format. It passes on the 0.1.0
binary too. The same checks also passed once on directories that 0.1.0 had just written, with nothing edited: while its
receivers ran, after they stopped, and after the new ones started.
