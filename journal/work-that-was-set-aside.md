# Work that was set aside

After 02897ca5, a version 0.3.0 was built up to c19b9b9b. It never landed, and only its journal survived. Those entries are kept for their causes, numbers and wrong guesses, and each says so at its top.
Their features, tests and figures are not this code's.

| Its fix | Here |
| --- | --- |
| The VaR hang, the lock hang, the zone property, a submitted `main`'s flags and outages, lost and stopped hubs, a child's content in `usage`, and the audit of a revocation's cancels | Written again |
| A starved leader | [Only its first cause](bugs/10.4-confined-process.md) |
| All others | Not written again. Each is a lead: nobody has checked whether this code has the bug. `salts-from-a-deposed-leader` could give a stale answer, and goes first. |

Deleting the entries would have lost the leads, and leaving them unmarked would have claimed fixes that do not exist.
