# A slow shard is not a silent one

**Problem.** On 500 one-core machines, a search that fills a table of 10^7 entries and reads it twice had no result after 80 s. Its limit is 3 s. Calls that were merely queued made their senders
ping all three replicas and send them hedged reads, so the slowest node got a connection from every member.
