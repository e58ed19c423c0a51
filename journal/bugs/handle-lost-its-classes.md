# A Python handle lost its content's classes

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**How it showed.** A review passed the handle of a returned `Ref<List<Long>>` to a parameter of type `Ref<List<T>>`. The function got `Integer`s, with no error.
Under `Map<?, ?>` or `Object`, a map with `Long` keys no longer equalled itself. A `Ref<Circle>` was refused where `Ref<? extends Shape>` was declared.

**Cause.** A handle was passed as it is only if both types were equal. Otherwise its content was printed for the type that it came with, which leaves the classes unsaid, and read for the parameter's, which does not know them.

**Fix.** If the content already has the declared type, a `Ref` is passed as it is. For any other parameter, the content is printed for that parameter's type, so that the copy is exact. Only a real conversion, such as `int[]` to `double[]`, goes the old way.

**A second case.** The handle of a tuple, passed twice in one call, became two objects. It is now one, as any other handle is.

**Tests.** `test_arrays.py`: `test_a_returned_ref_keeps_its_classes_under_a_wider_type` and `test_one_object_stays_one`.
Its first test had required that a `Ref` of `double[][]` reach an `Object` parameter as lists. It now requires the call that Java makes with that array.
