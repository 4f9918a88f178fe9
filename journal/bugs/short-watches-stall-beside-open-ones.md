# Short watches stall beside open ones

- **Found by:** a model as tester.
- **Symptom.** A client has 20,000 open watches, and runs 1,000 a second that end at their first change. Some of these take 5 s, and 630 a second complete. With release 0.9.0 all complete within 0.2 s.
  Without open watches, a client completes 4,650 a second, and 9,900 with release 0.9.0.
- **Cause.** An ended watch stays reserved for up to 5 s. `admitWatch` counts each reservation three times against its holder's new watches, and returns `ErrOverloaded` if no dormant watch can be replaced.
- **Fix.** A reservation lasts for at most a second, and counts like an open watch. A user at the edge of its share can still wait that long.
- **Test.** The scenario of this name. It has a time limit, so it runs only by name.
