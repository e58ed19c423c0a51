# Functions ignored assertions by package, network settings and a resized pool

**Found by** testers, which were models (bug 12.7).

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `-ea:Main`, a function returned -10 where Java throws. | Only the plain flag travelled. | `AssertionRules` carries the others, and results are stamped with them. |
| `java.net.preferIPv6Addresses` and the properties of TLS had no effect. | The worker's JDK had read its own. | A function that comes to depend on one is refused unless the worker has the caller's value. |
| `commonPool().setParallelism` had no effect. | The size was taken from the property. | The new size travels. Resizing after a possible use is refused, and so is resizing in a function. |

Refusing every call of a program with such a property would fail those that use the network only in `main`.

**Tests.** In `LateSettingsTest`, each seen to fail without the fix.

**In `main`.** Under `run` it did not get a network setting that it set, since Knotwork had connected by then. It now gets an error when it first uses TLS or an address. Refusing the `setProperty` would fail the many programs that never depend on it. We took `jdk.tls.client.protocols` to be read for each context, and its test showed otherwise. The test was an expected failure before.

**What stays.** Assertions that code enables through a class loader do not travel.
