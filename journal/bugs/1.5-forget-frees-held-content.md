# 1.5: `forget` freed content that a running call held

**Found by** an independent tester (a model) at ca269c89. Items C4 and C5 come from [our own journal](../census.md).

**How it showed.** A parent was given an old result of 1.6 MB, and waited 25 seconds before it used it. `forget` ran meanwhile, and the run
died with "The cluster does not hold the content". It was enough that the class mentioned `Math.exp`.

**Cause.** A process holds a name for as long as the very array that carried it is reachable. A result that depends on the environment is wrapped
in a stamp, and the worker kept only the unwrapped copy, which nobody had noted. The journal had already named this trap: "a copy of a carrier is not tracked".

**Fix.** The functions that copy an encoding now note the copy themselves: `Stamped.wrap`, `Stamped.outcomeOf`, and those of `Recomputable`.
So no caller can forget to. The tester suggested one carrier type in place of `byte[]`. That would be safer still, but it touches every message of the protocol, and was not tried.

**Test.** `OutcomeTest` drops the array that arrived, collects garbage, and asks which names are held.

**Cost.** One more weak reference for each such copy of a value that names content.

## The two items with no case

- **C4** says that a stolen call whose victim has died can save a result that names freed content. Such a result names only what its arguments
  name, so whoever makes that call again has stored that content again. We found no schedule that breaks this argument, and changed nothing.
- **C5** says that a client which dies without a goodbye stops all freeing of content until its calls end. That is deliberate, since the client may only be cut off.
  `cancel` ends its calls at once. The wait used to be invisible under a `retain` rule, and [now shows in `health`](1.8-one-clock-decides.md).
