# A crash doubled the tolerance of a minimization

A second model that tested e13a3b1 got 99 for an optimum of 82 with a gap of 10. It is
[the same bug](gap-doubles-after-rollback.md), with the same fix and test.
