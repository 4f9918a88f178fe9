# An old relay's delayed confirmation releases a barrier with a dead rank

- **Found by:** a model testing [an earlier fix](delayed-first-arrival-releases-barrier.md) with mixed releases.
- **Symptom:** A leaf's answer to a challenge was delayed on the uplink of its relay of release 0.6.0, and the leaf died. The round completed 15 s later, past the limit of 10 s.
- **Cause:** The answer reaches the log without the time at which it was sent, so `mergeHold` dates it by its arrival.
- **Open, and no fix exists:** Wire revision 3 has no field for that time, so an old relay drops it. The store then sees the same bytes for a timely answer and a delayed one. Refusing both would block every challenged round below an old broker, and break rolling upgrades.
- **Test:** `test/scenarios/cases/old-relay-delays-barrier-confirmation.py`.
