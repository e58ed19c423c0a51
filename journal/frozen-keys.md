# Freezing the keys of first answers

## The problem

A first answer is found by a digest of its arguments, and nothing froze how those are encoded. Commit 6d27e7b0 moved three kinds of key without anybody noticing, and each moved key was a second answer with no error.
The fixtures of earlier releases had 26 calls, all with the JDK's or the program's own values. A cluster that began on c6f78b27 also counted as new, so a call that found nothing was never in doubt.

## The corpus

`ReleasedKeysIT` opens the folders that c6f78b27 and 6d27e7b0 left after 393 calls. They pass 53 kinds of value directly, inside a `Ref`, through another function and from a client, return each in an answer, and pass 75 Python values.
Every call must get its saved answer. Ten may be refused instead, and the test names them.

| Option | Verdict |
| --- | --- |
| A table of digests, checked against the encoder | It is quick, but two of the three bugs lay outside the encoder: in a client's decoder, and in Python. It also cannot see an answer that no longer decodes. |
| **The releases' own folders, asked again through `run`, a client and Python** | Chosen. It found that c6f78b27's answers which *hold* a Joda date could not be read either. |

A folder was 24 MB at first, nearly all of it the libraries' code. After a restart and a `forget` it is under 0.2 MB. The releases before c6f78b27 are not in it: their answers are looked for under other keys, and a miss there is refused already (`ReleasedDoorsTest`).

## Finding an answer, or refusing

A cluster that had a run before this release now carries the mark `rekeyed=`. Nothing in its log tells c6f78b27 from 6d27e7b0, so both get it. Only there are other keys tried, or calls refused. A `drop --allow-new` from before the upgrade was about other doubts, and does not count.

| Arguments | The key now | Also tried | If none is found |
| --- | --- | --- | --- |
| A library's registered object, such as a Joda chronology | That of c6f78b27 | The two of 6d27e7b0: of a copy, and of the object in a constant | It is new, unless the hook could not be run, or 6d27e7b0 may have had some of each |
| A client's hash table of enums or currencies | One for any order | The order as it came, and up to 256 orders within the workers' buckets | Refused |
| Python's unnamed zones, far `pytz` times, indexed pairs and sets | That of the present reading | None | Refused |

Where two of the keys that are tried hold different answers, the call is refused. An operator cannot choose one, since `--allow-new` for all functions would then choose silently.

### Registered objects

6d27e7b0 ran `writeReplace` only on a deep copy, and a chronology has none. So it went by its fields, and arrived as a copy of the library's own object.

| Option | Verdict |
| --- | --- |
| Keep that, and make the old key beside it | A worker has only the copy, from which the old key cannot be made. |
| Try the hook on a copy of the whole, and run it on the object if the copy is unchanged | Built, and it changed nothing: a chronology cannot be copied without naming constants. |
| **Run the hook on the object itself if its code only reads** | Chosen. Calls that cannot be followed must look like getters, so a getter that writes gets past it, as on c6f78b27. |

We then took the key of 6d27e7b0 to be that of the object's fields. The corpus showed that a worker had a copy, whose key differs, and then that it had the object itself inside a constant.

### A client's tables

A client's JVM draws these orders at each start, so one program got a new answer whenever two keys shared a bucket, with or without an upgrade. A client's first answer may not go through such a table, so one answer serves every order.
Under `run` the order is fixed and a body may follow it, so those keys stay. Each kind of caller also takes the other's answer, which the stamp prevents if a body has followed the order.

Having the client remember a returned table's order would have found c6f78b27's answers with one look-up, but left a client's own tables to chance.

### Python

The function that Python calls may only lead to a first answer, so the old reading cannot be looked up without running it. `Rereadings` lists the values whose readings differ, and the error says how to pass the old one.
A set of anything but numbers is now sorted, since Python draws its order at each start.

## Cost

- On an upgraded cluster, the first asking of a call with a client's table takes up to 257 more look-ups, and one with Joda's values takes two more. Under `run`, a call with a table of enums takes one more look-up and one more record.
- On an upgraded cluster, a client's new call with such a table is refused once for each function, even one that was written after the upgrade. So are the Python values above, even if only 6d27e7b0 ever saw them.
- A client and `run` that first ask for the same call at the same moment, with a table of enums, can each get an answer.
