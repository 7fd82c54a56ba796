# A client in a static destructor wrote to freed memory

**Found by.** A model that tested e13a3b1.

**Symptom.** A `Client` that was used after `main` aborted with "Bad address".

**Cause.** The transport runs on the caller's thread, and its `thread_local` buffers are destroyed before static objects.

**Fix.** The buffers are thread-specific data of POSIX, which `exit` does not destroy, and which a later use creates again.

**Cost.** A call of `pthread_getspecific` for each read and write of a socket.

**Test.** `test_client_with_the_greatest_timeout_works_in_a_static_destructor`
