# A value behaves otherwise after JSON

**Found by** our own reading of what the fixes of 6.4 and 6.7 had left.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A case-insensitive `TreeMap` that was declared as a `Map` no longer found "USD". | Only its order was kept. | It is written with `"@comparator"` and `"@elements"` (`SortedJson`). A lambda is printed as `"unknown"`, which is refused on input. |
| An object without `equals` that occurred twice became two. | JSON has no references. | Each occurrence is written whole, with an `"@id"`. Those with one id and the same content are read as one (`SharedJson`). |
| `{"@type":"java.util.HashMap"}` was an empty `Map<String,String>`. | The member can be an entry or a class's name. | Where it can be both, it is an error that gives the unambiguous form. |
| Python's `Decimal("1.10")` was the `Double` 1.1 under `Object`. | It was sent as bare digits. | Python names its class, and the reader takes such a number for any numeric type. |

**What was weighed.** Refusing every map with a comparator would have refused ordinary reports, so a reversed map that is declared as a `Map` stays plain, and any other still prints.
Ids that count from 0 would merge like objects of two results. Random ones would make one saved result print differently each time. So an id holds a digest of the whole value.
A mark in the number, as answers have, would have turned a double that a client sends back into a decimal.

**Tests.** Five of the seven in `JsonBehaviourTest` failed without the fixes, and the other two guard against overdoing them. `test_a_decimal_is_one_where_no_class_is_declared` got "Double 1.1".

**Cost.** A map or a set with a comparator of its own has another shape, and a value with shared objects is printed three times over in memory.

**What is left.** Two results with the very same JSON cannot be told from one that is passed twice, so their shared objects are merged. For arrays, see `json-twins-constants`.
