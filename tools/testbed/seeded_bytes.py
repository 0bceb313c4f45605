"""Incompressible bytes that are a pure function of a seed and an offset."""

import hashlib

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

_AES_BLOCK_BYTES = 16


class SeededBytes:
    """Reads the unbounded byte sequence of `seed`, an AES-CTR keystream, from `offset` on."""

    def __init__(self, seed: int | str, offset: int = 0) -> None:
        key = hashlib.sha256(str(seed).encode()).digest()[:_AES_BLOCK_BYTES]
        block_index, skipped_bytes = divmod(offset, _AES_BLOCK_BYTES)
        counter = modes.CTR(block_index.to_bytes(_AES_BLOCK_BYTES, "big"))
        self._encryptor = Cipher(algorithms.AES(key), counter).encryptor()
        self.read(skipped_bytes)

    def read(self, byte_count: int) -> bytes:
        return self._encryptor.update(bytes(byte_count))
