# The retention rule stopped an operator's `forget`

**Found by** reading, and then on a real cluster.

**How it showed.** Under `retain 1h`, a `forget --wait 50s` that waited for a paused client ended with "Another forget has taken over".

**Cause.** The rule left an unfinished forgetting alone once, for 30 seconds, and then took it for abandoned. It also looked only at the last shard.

**Fix.** It waits for as long as any shard's marks or retired bytes have changed since its last look. A pass of its own that an operator overtakes no longer counts against `health`.

**Not chosen.** To have the command try again. Two commands would then overtake each other for ever.

**Cost.** The rule frees nothing while a `forget` waits. A trace that shows no change for 30 seconds can still be overtaken, with that error, and is safe to repeat.

**Since then.** The control leader carries out a `forget` and the rule on one thread, so neither can overtake the other ([forgetting a night](../forgetting-a-night.md)). The watch and its test were deleted with that change.
