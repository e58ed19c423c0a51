# Opening what the three releases stored

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

Each real release started three coordinators and ran one program of about 3,000 calls. The new archive, unpacked outside the checkout, then started on that folder and ran the same jar. The build was that of fdef8f9a's change, on top of f535bd02.

| Release | Results before and after | First answers | The old release on the converted folder |
| --- | --- | --- | --- |
| 36bc172 | 3,012 and 3,012 | It has no way to ask for them, so its program was pure. The output was the same. | Refuses the folder's format. |
| ca269c89 | 3,015 and 3,015 | All 1,502 were the same. | Refuses the folder's format. |
| 17e28782 | 3,015 and 3,015 | All 1,502 were the same. | `up` did not return in 60 s. The logs name the formats, and the data is kept. |

After each of those attempts to go back, the new build gave the same output again.

## The folder's format stays 3

The gate that refuses an upgrade with unfinished calls goes by that number, so it lets a folder of 17e28782 through. At 02897ca5 we tried one with 20 accepted calls and no worker, and all 20 ran after the upgrade.
Raising the number would give a quicker refusal on the way back, but would also refuse a folder that now opens.

## The version became 0.3.0

17e28782 and the new code were both 0.2.0. An archive unpacked over the old one would have mixed their jars in `lib/0.2.0`, which is [bug 1.11](bugs/1.11-upgrade-drops-calls.md) again, and Maven would have kept the old client.
