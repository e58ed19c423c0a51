# A first answer's second copy waited for the hung first one

**Found by** the suite. `SickNodesTest.aCallThatHangsOnOneWorkersMountEndsOnAnother` hung, and shows it.

**Cause.** The search for a first answer now looks under the key of the body before it runs that. A look that finds nothing ends in a failure. The body still ran on the worker that was set aside, so that failure was withheld for good.

**Wrong guess.** We first blamed the new wait for a tenure. The thread dump showed the second copy in `Relay.look`.

**Fix.** That outcome is never withheld. It costs nothing.
