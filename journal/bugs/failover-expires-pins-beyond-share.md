# A failover expires the pins of a user beyond its share

- **Found by:** a model as tester.
- **Symptom.** A user has seven admitted snapshot handles, which grow to retain 940 of the members' 1,355 MB. Its client fails over to a broker below another member, and one handle then gets `ErrSnapshotExpired`. With release 0.9.0 all survive.
- **Cause.** An adopted pin has no request at that member, so `History.pinComputed` passes its renewal to `pinSet.checkShare` as a new pin, which refuses it by bytes.
- **Fix.** That of [other-user-writes-refuse-listing](other-user-writes-refuse-listing.md): bytes refuse no pin.
- **Test.** The scenario of this name. It writes about 3 GB, and runs only by name.
- **Cost.** One user's pins can again fill the limit, so [a failover can lose another's](failover-loses-pin-evicted-by-other-user.md). As in release 0.9.0, the renewal of an adopted pin still counts against the user's number of pins at that member.
