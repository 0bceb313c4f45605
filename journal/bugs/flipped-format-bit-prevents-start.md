# One flipped bit in a record's format byte keeps the receiver from starting

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** The receiver said that a later release had written the record.
- **Cause:** The CRC does not cover the version byte.
- **Fix:** A higher version with a valid CRC of version 2 is damage. Two tests that forged a later format in exactly
  that way now also change the CRC.
- **Cost:** The CRC of a later format must cover the magic.
- **Test:** `StorageFaultTest.DamagedFormatByteIsNotALaterFormat` in `tests/unit/storage/storage_fault_test.cpp`. The
  reproduction scripts pass with the real binary.
