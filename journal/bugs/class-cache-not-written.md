# `cache-classes` failed twice on a loaded machine

**Found by** two developers, which were models, in some dozens of runs. In the one whose output was kept, the training JVM ended with 0 but had written no cache.

**The cause is unknown,** since the script removed the JVM's log. It now prints that log in this case too. There is no test, as nobody could repeat it.
