# Striping a relay's fetches over the members

## Problem

On 12,100 brokers, two followers sent most of a start's 4.3 GB and the leader none. At the target load, relays changed parents 505 times in 20 s.
A relay took all its load to its new parent, so each move caused the next.
