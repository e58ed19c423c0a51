# Python still passed a bean, or an item of a NumPy array, as two objects

**Found by** an independent tester (a model).

**How it showed.** `without(ps, ps[0])`, which filters by `!=`, gave 60 for 30.

**Cause.** Java heeded Python's labels only for classes without `equals`, although a mutable object keeps its identity too. Python also labelled its arguments before it expanded arrays.

**Fix.** A label now holds for any object that is no record, and Python expands a value before labelling it. A mutable object that occurs twice in a result gets an `"@id"`.

**Test.** `JsonPartsTest.pythonPassesABeanAndAnItemOfAnArrayAsOneObject` failed without the fix.

**Cost.** Such a result has one more member, and a bean that is passed twice to a first answer may need an `"@id"`.
