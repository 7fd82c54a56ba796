# A client that could not reach its object's home waited for ever

## How it showed

A model that tested e13a3b1 found it. With `--timeout-s 3`, a request had no reply after 130 s.

## Cause

The answers of other members reset the client's only timeout.

## Fix

The client asks a primary with stalled requests for its routes four times per lease, which that answers even while it holds requests. After
the timeout without an answer, and at least four leases, so that a failover comes first, the calls to that primary fail with `unreachable`.
Other calls continue.

A first version sent that request on the data lane. A model showed that an upload of 15 MiB at 3 Mbit/s then counted as the primary's silence, and
failed. Requests for routes now take the control lane.

## Cost

Four small messages per lease while a request is stalled.

## Test

`test_client_that_cannot_reach_the_home_gets_a_reply`, and `UploadingClient` in `objects_test`.
