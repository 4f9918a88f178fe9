# Commits fail after a lasting rise of their latency (open)

- **Found by:** a model that delayed the members' replies by 800 ms under a load of 2,000 puts a second. 15,717 of 30,000 failed at their deadline of 10 s. With 100 ms, none did.
- **Cause.** The window must grow from its least 24 commits to 1,600. The overload bound allows at most 1.2 s of latency, and near that only a quarter more in each round trip.
  A smaller rise also holds the rate down while the windows grow: for 3 s at 400 ms, and for 6 s at 280 ms, where they had grown too far to adopt that latency as their base. No call failed in those runs.
- **Tried.** The windows now adopt a lasting latency after two round trips, and grow with their queue time. [overload-0.10.0.md](../overload-0.10.0.md) has the other rules that a model of the windows rejected.
- **Left to try.** Take a latency as the base if it does not rise when the store's backlog doubles. A checkpoint can halve the capacity, which may look the same.
- **Test.** The scenario of this name, which is expected to fail and runs only by name.
