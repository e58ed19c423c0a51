# 2.5: equal arguments had two keys

Found by independent testers, which were models, at ca269c89 (`reports/equal-but-not-shared`).

**How it showed.** Two equal lists of 60,000 records, one with a shared `Issuer` and one with copies, got two answers from a function that draws a random number.

**Cause.** Beyond 256 KB the encoder writes a second sight of an immutable object as a reference, so that a shared graph cannot unfold into an exponential tree. It went by identity.

**Fix.** It goes by content. `EqualParts` numbers each part by the digest of its outline, in which its own parts are only their numbers, so the work stays linear. Mutable objects, lambdas and views stand only for themselves. The format and the decoder are unchanged.

That changes keys, which a saved first answer could not survive. So a function with `acceptFirstAnswer` keeps its old keys, and reaches what is saved under them. When such a call has no saved answer, and merging changes its arguments, its body makes the merged call and returns that answer.

**Rejected.** Forwarding in that way for all functions would have doubled the calls that have large arguments.

**Test.** `EqualArgumentsTest`, for both kinds of function.

**Cost.** Each immutable part beyond the first 256 KB of an argument is encoded twice and hashed. A first-answer call encodes its arguments once more.

**First answers with a `Ref`** now have one answer, since [their lasting key goes by the likeness of its content](filled-cache-splits-first-answer.md).

**What was left** for ordinary functions. A `Ref` that the program makes has one digest for all functions, and saved first answers depend on it, so it is left as it was. Two equal `Ref`s of more than 256 KB with different sharing still make two calls.
Merging a `Ref`'s equal parts for ordinary functions alone was drafted, and withdrawn before it was run. A parent's copy of the content would then share those parts, so the `Ref` that it hands to a first-answer function would get another released name, and saved answers would be lost.
C6 had the same row, and has [its own entry](2.5-old-results-after-forget.md).

**A later look** weighed merging only in programs that have no first answer. But two jars can share an ordinary result, and a merged `Ref` in it would reach the other jar's first answers under a name that release 0.1.0 never gave it. That trades a second run of an ordinary function for a lost first answer, so it was not built.

**Narrowed since.** Merging [lost first answers further down](upgrade-loses-relayed-large-argument.md), so arguments that may reach one are no longer merged.

**Fixed but for upgraded clusters** by [the redesign of the keys](../first-answer-keys.md). Every argument and every `Ref` is now merged, unless the program has first answers and its cluster holds an earlier release's results. Both expected failures moved to `EqualArgumentsTest`.

**Why the rest stays.** Release 0.1.0 saved two first answers for two equal lists with different sharing. Let `value(book)` return `marks(book)`. If both answers are to be served, `value` must give two results for those lists, and so must be two calls.
That covers every function which may lead to a first answer. One that cannot still makes two calls for two such `Ref`s, because a `Ref` has one name, and a second would make its holder fetch it. `FirstAnswersTest` shows the former.

**A refusal does not fit either.** A real build of ca269c89 confirmed the two answers. To refuse every value that merging would change refuses any long list with a repeated date, and bars the way to its old answer.
To refuse only the second of two such values needs a saved note for each large call, and refuses pure functions, whose two calls give the same right answer.

## Judged again

**One real second answer was left, and is now refused.** Release 0.1.0 has an answer for list A, and an equal list B with other sharing is asked first. Nothing was found, and only a repeated object of an ordinary class raised a doubt. So B got a new answer, while A kept its old one.
Any large argument or `Ref` with equal parts now raises the doubt (`ReleasedEncoding.showsSharing`). Once A has been asked for, B finds A's answer by their likeness. `FirstAnswersTest` has both steps.

**The rest is two calls of an ordinary function, and cannot be one.** Let that release have saved x for `marks(A)` and y for `marks(B)`, and let `value(book)` return `marks(book)`.

1. First answers may not be lost, so `marks(A)` is x and `marks(B)` is y.
2. `value` is pure, so plain Java's answers are x and y.
3. One call has one result, so `value(A)` and `value(B)` are two calls, or one of them is refused.
4. A refusal would stop a program whose answers are all right today, and would bar its way to a saved answer.

So on such a cluster A and B are different values, as equal hash maps with different orders are, and a pure function gives the right answer for each. Only the work is repeated. The expected failure saw it through `Math.random()`, and is removed. `docs/values.md` states the rule.

| Way | Fault |
| --- | --- |
| Merge everywhere, and refuse an old answer that is then not found | The three relayed answers of the `Relayed` fixture would be out of reach, and `value(B)` could give x. |
| Key by the merged form, and send the original | `value(B)` gives x, which is a wrong answer. |
| A second, merged name for a `Ref` that goes to a function which reaches no first answer | This part is possible. But each holder of an unread `Ref` would fetch it and store it again, and it would change no pure function's answer. |
