# A member of a release with another wire version is ejected as `never_seen`

- **Status:** fixed
- **Found by:** a trial of the product as a new user, by a model
- **Symptom:** During an upgrade, the report did not distinguish a host that was not upgraded yet from one that was down.
- **Cause:** Such a member drops the sender's datagrams, and answers only the inventory exchange.
- **Fix:** `ReleaseProber` asks each member that has been silent for 2 s through that exchange. The reply now has the wire version, because release numbers
  do not show which releases are compatible. The member is ejected as `wrong_version` when its timeout ends, not earlier, so one that is upgraded meanwhile joins.
  A `rollback` from a new state directory asks too, while it waits for a holder of the version.
- **Cost:** 12 small packets every 4 s to each member that is down, until it is ejected. A member that answers is asked once.
- **Test:** `PublicApiTest.MemberOfAnotherWireVersionIsEjectedWithItsRelease`, `FailureNamesTheReleaseOfAFleetWithAnotherWireVersion` and
  `StatelessRollbackNamesTheReleaseOfAFleetWithAnotherWireVersion`
