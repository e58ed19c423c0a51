# A call that drew got a result that did not fit it

**Found by** a tester, which was a model, in three cases. [Sharing among like calls](filled-cache-draws-again.md) caused all.

| How it showed | Cause | A call now keeps its own outcome if |
| --- | --- | --- |
| A row came in another `Map.of`'s order. | A likeness leaves out order and split points. | Its arguments hold a map, a view or a collection other than a list. |
| SELL was returned for BUY. | It hides which objects are constants, but an outcome names them. | Its arguments hold a constant or a `Ref`, and it returns more than a number, a text or an enum. |
| A total was not its file's. | A killed copy's offer replaced its successor's outcome. | It has had a tenure, or came of another draw. |

A refusal would have failed sound programs. To delete the sharing would have brought back its bug for every call.

**Left open.** Those calls can draw again, which `DrawsTest` shows as an expected failure. So can one that returns a `Ref`.

**Tests.** Two more in `DrawsTest`.

**Also.** `MethodSignature` and `FirstAnswerKeys` now share one taker of inventories.
