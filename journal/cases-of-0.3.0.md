# The known cases, run again for 0.3.0

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

Each small program that once showed a bug ran on a cluster of its own. They take most of an hour, so they ran beside other work and on three builds, **none of them the very last**.

| Cases | Build | Right |
| --- | --- | --- |
| Bugs 1, 2, 4 and 6 | 02897ca5 | 115 of 118 |
| Bugs 3, 5, 7, 8 and 9 | d97fcd27 | 125 of 126 |
| The controls of bugs 2 to 6 | f72a878f | 161 of 168 |
| The first release's 29 | f72a878f | 28 of 29 |

| Not right | Why | At 17e28782 |
| --- | --- | --- |
| `clock-jump-ends-forgetting`, `known-G8` | Each contradicts another rule. | Failed |
| `known-G6-cache-seen` | [A later probe expects to see a write that was refused](cases-after-the-fixes.md). | Its bug was open. |
| `jdk-updated-in-place` | It got no answer before the update, so it could not be set up. | Its bug was open. |
| Seven controls | They change an unlisted library's static state, which is refused by design. | Refused |
| `many-refs` | Its ratio of two times was 4.3, against a limit of 3, on cores that two other cases shared. | See below. |

With cores of its own, `many-refs` then took turns with 17e28782. That release gave 2.7 twice, and the new build 2.3 and 2.1. So it has not become slower, but it is near its limit.
