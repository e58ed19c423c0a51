# `forget` freed nothing on a full coordinator

**Open. Found by** a tester, which was a model. The whole cluster went on refusing calls, in three runs of three.

**Cause,** by reading. That member needs room to log earlier entries, or to copy a checkpoint, before it can free anything. It has no test.
