# A range's earliest items can come late on a cold, shared worker

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

**Problem.** Under `bin/faults users`, a `mapRange` of 50 ms calls by a user with a quarter share gave its ordered consumer nothing for 14 s, while later indexes ran. The user's share was right.

**What three records show.** The late items are among the first 150, which are dealt while the workers load the program. Items that one worker got together ended far apart:
in one record, 8 and 10 at 9.6 s, 11 at 15.8 s and 9 at 19.7 s. Item 14 of another came 10 s after item 13. So the delay seems to be inside a worker, and not in the order of dealing.

**Likely cause, not confirmed.** The first tasks queue at the locks for loading classes, and leave one at a time. Each that is woken needs a slot before it can wake the next.
Meanwhile the slots take bodies of 50 ms, which use up that user's turn. Thirty threads at a fifth of a second each would give the delay that we saw.

**Decision.** Nothing has changed. Woken threads go before new bodies already, so sorting by index would not help.
To hold new bodies back while threads are blocked would idle slots in every program that has a lock, and changes the path that each call of the stress model takes.
