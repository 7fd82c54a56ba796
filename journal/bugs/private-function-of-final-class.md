# A private optional function of a `final` class was ignored

Found by a model that read the code.

- **Symptom.** A private `validate` never ran.
- **Cause.** The probe for a name derives from the class.
- **Fix.** GCC 12 and 16 report `__builtin_offsetof` of a non-static member function as a hard error before they check the access, while an unknown name is a substitution failure. The probe uses that.
- **Cost.** The error speaks of `offsetof`, and only its source line says to make the member public. [Static members and Clang remain open](../optional-members.md).
- **Test.** `test_gcc_refuses_a_private_function_with_a_reserved_name_in_a_final_class`
