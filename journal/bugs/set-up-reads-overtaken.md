# Later updates overtook the reads of set-up code

## How it showed

A model that tested e13a3b1 found it. Set-up code alternated `read_async` and `add_async` on a histogram of 1.6 MB. The reads saw 0, 1, 8,
8, ... additions, where `sequential` gives 0 to 7.

## Cause

A full reply refused the remaining reads of a batch but executed its updates, and the reads were sent again behind them.

## Fix

R81, as for [pipelined reads](pipelined-reads-exhaust-replicas.md): a shard executes only a prefix of a session's operations. That also
ends the same exception for clients. A monitor has no session, so it discards the results of the batches behind a partial one.

## Cost

None beyond that of R81.

## Test

`LargeReplies.StepsOfSetUpCodeKeepTheirOrderAlsoWhenRepeated`, `ReadDoesNotSeeALaterWrite` and `ReadsOfAMonitorKeepTheirOrder`.
