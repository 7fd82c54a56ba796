# The global locale hid the memory use

**Found by.** A model that tested e13a3b1.

**Symptom.** After `std::locale::global` with a French locale, nodes ran out of memory in turn without an alert, and the job never
failed.

**Cause.** Streams on `/proc` took the spaces between numbers for digit grouping.

**Fix.** Every file of `/proc` and `/sys` with numbers is opened in the classic locale, those of the CPU meter and the spin policy
too.

**Cost.** None.

**Test.** `AvailableMemoryTest.IgnoresTheDigitGroupingOfTheGlobalLocale`
