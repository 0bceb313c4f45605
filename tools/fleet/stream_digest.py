"""The digest of a stream and of its prefixes.

It is XXH3-128, because SHA-256 would take half of a reader's CPU time. treecast itself does not use XXH3.
"""

import ctypes

RECORD_BYTES = 1 << 16
_PREFIX_INTERVAL_BYTES = 1 << 28

RecordBuffer = ctypes.Array[ctypes.c_char]


class _Hash128(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


class StreamDigest:
    def __init__(self) -> None:
        self.byte_count = 0
        self._library = ctypes.CDLL("libxxhash.so.0")
        self._library.XXH3_createState.restype = ctypes.c_void_p
        self._library.XXH3_128bits_digest.restype = _Hash128
        self._state = ctypes.c_void_p(self._library.XXH3_createState())
        self._library.XXH3_128bits_reset(self._state)

    def add_record(self, record: bytes | RecordBuffer, size: int) -> bool:
        """Hashes the first `size` bytes of `record`. Returns whether they end a prefix whose digest is recorded."""
        self._library.XXH3_128bits_update(self._state, record, ctypes.c_size_t(size))
        self.byte_count += size
        record_count = self.byte_count // RECORD_BYTES
        return self.byte_count % _PREFIX_INTERVAL_BYTES == 0 or record_count.bit_count() == 1

    def format_digest(self) -> str:
        digest = self._library.XXH3_128bits_digest(self._state)
        return f"{digest.high:016x}{digest.low:016x}"
