# 5.1: A class's layout was guessed from its code

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** After an edit that added a method which nobody calls, a saved price of 101.5 was read as 0.0 (`values/layout-edit`). Another edit gave a constant a second
name, and the saved result that held it could no longer be read (`values/constant-alias`).

**Cause.** The order of an object's fields, and whether the object got a number, depended on what every method of its class did. None of that was in the identity or in the value.
A constant was known only by the first field that held it.

**Fix.** Every field now has a place in the encoding, and the places follow from the declarations alone (`form/Layout`). Code decides only whether an empty value is written in a place.
Each object says in its own bytes how it was made and whether it is numbered. So nothing had to be added to identities, and such an edit still reruns nothing.
A constant is written with up to four names, and the reader takes the first that it has.

**First answers** decided the design. Their keys hold arguments in the old encoding, and their saved values must be read for ever. Three ways were weighed:

| Way | Fault |
| --- | --- |
| Keep the old bytes, and add an escape where they are wrong | The guessed order would stay, so the guess would have to go into identities, which first answers cannot change. |
| Leave first answers on the old encoding | They would keep 5.2 to 5.5. |
| Move them to the new one | Every saved first answer with an ordinary object in its arguments would be replaced. |

So ordinary objects have new tags, and every decoder reads both. A first answer's arguments are copied once in the old encoding as a trial (`form/ReleasedEncoding`). If the copy is like the
original, the old bytes are the key. If not, the old key was shared with other values, and the new encoding is used. Results are always written in the new one.

The trial was too strict at first. It compared which objects are one, so a finmath model that holds one time grid twice got a new key. It now merges what the release merged.
Thirty values, most of them from nine libraries, were then passed to such a function under both builds, and all thirty keys were equal.

**Tests.** `GeneratedCopiesTest` makes 160 random classes from twelve habits and five sets of hooks, puts objects in random states, and reads their results with an edited program.
All four of its seeds failed before the fix. `CopiesTest` has the constant's second name.

**Cost.** An object takes two more bytes, and one for each cache. A first answer's arguments are walked five times where they were walked once.

**Still open.** A first answer that release 0.1.0 saved is still read by the guessed layout, since its bytes hold nothing else. So is the content of a `Ref` in a first answer's arguments.
