# A busy network thread shrank its own congestion window

**Found by** a model that tested 4558818.

**Symptom.** The founder of a growing table polled 5 to 30 times a second, and copied its shards out at under 0.6 MB/s on loopback. Its leave then lost the run.

**Cause.** A round trip included the time in which either thread had not looked at its sockets. That counted as a queue in the network, so the window stayed at its minimum of 128 KiB for each poll.

**Fix.** Both threads measure the lateness of their polls, and the window's delay and timeout exclude it. See [../packet-budget.md](../packet-budget.md).

**Cost.** A node polls every 10 ms while it sends or receives full packets.

**Test.** `BulkTraffic.DelayOfTheOwnThreadDoesNotShrinkTheWindow` and `DelayOfThePeersThreadDoesNotShrinkTheWindow`. `DelayInTheNetworkShrinksTheWindow` is their control.
