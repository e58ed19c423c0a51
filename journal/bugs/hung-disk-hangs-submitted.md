# A submitted run hung with its worker's disk

**Open. Found by** a tester, which was a model. After 90 s it was still in its first attempt beside a sound worker, and `health` said healthy, in two runs of two at 02897ca5.

**Cause,** by reading. `main` blocks on its output, while other threads send the heartbeats. It has no test.
