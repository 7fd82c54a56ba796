# A finite addend became infinite in a narrower sum

Found by a model that tested e13a3b1.

- **Symptom.** `Sum<float>::add(std::exp(100.0))` gave "Infinity" with exit code 0.
- **Cause.** The implicit conversion of the parameter overflowed before the checked addition saw it.
- **Fix.** The addend of every floating-point sum is converted by a function that throws `std::overflow_error` if a finite value
  becomes infinite.
- **Cost.** One test of the exponent, if the addend is wider than the sum.
- **Test.** `Numbers.AddendBeyondTheRangeOfAFloatIsAnOverflow`.
