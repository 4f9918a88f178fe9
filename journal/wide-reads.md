# Wide reads of many leaves at once

## Problem

After a start of 1M ranks, each of a relay's 109 leaves reads 12,000 addresses: 380 MB from one relay. [Other jobs' replies waited behind them](exchange-reads-at-12000.md).
On 12,100 brokers, three of six starts also took 45 to 60 s, because two of those keys had one fingerprint.
