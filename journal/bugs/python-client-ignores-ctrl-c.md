# Ctrl-C did not end the wait of a client

Found by a model that tested release 0.4.0.

- **Symptom.** `KeyboardInterrupt` came only after the reply or the timeout.
- **Cause.** The wait ran in C++, which never looked at Python's pending signals.
- **Fix.** A waiting client checks for Ctrl-C on the main thread, fails its pending operations, and raises `KeyboardInterrupt`. Their effect is unknown, as after a timeout. An exception from the wait was tried first, but the destructor of the `Future` then waited again. A handler of the user still runs after the operation, since it could use the waiting client.
- **Cost.** One clock reading for each event of a wait.
- **Test.** `test_ctrl_c_ends_the_wait_of_a_client`
