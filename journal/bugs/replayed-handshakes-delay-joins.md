# One recorded handshake could keep a listener paused

**Found by** a model that listed the known limits of 4558818.

**Symptom.** Each replay of a ClientHello held one of 256 slots for 1 s.

**Cause.** The listener could not tell a replay from a slow peer.

**Fix.** It remembers the random field of each verified ClientHello until its handshake completes, and closes a second connection with the
same one. It sends no alert, so a real peer whose ClientHello was overtaken dials again.

**Cost.** Up to 2.5 MB. Each replay still costs a key exchange, and more than 65,536 distinct recordings can be used again.

**Test.** `Admission.EachRecordedClientHelloHoldsOneSlotOnce`.
