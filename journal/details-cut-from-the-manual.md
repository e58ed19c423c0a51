# Details cut from the manual

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

The manual had grown to 32,900 words, because each fix had added its own rare case. A newcomer could no longer tell the rules from their exceptions. The goal was 22,000 words.

Tighter sentences could not do it, since many were already too dense to follow. Moving pages out of `docs` would only have hidden them. So three kinds of text went:
repetition, internals, and rare refusals whose errors name the remedy. What no error can tell a user stayed, such as the inputs that are not checked and the conditions of the promises.

Reading the pages side by side also found these mistakes:

| The manual said | But |
| --- | --- |
| Calls have no time limit. | `--call-limit` sets one. |
| Starting on empty folders loses only saved work. | It loses first answers, submitted runs' files, revocations and the audit record. |
| Only a call's user can end it. | An operator's `cancel` and `revoke` do too. |
| Release 0.2.0 had about 70 more breaks than it was released with. | They came later, so those who upgrade from it would not have read them. |
| Only functions that use resources or libraries run again after the upgrade. | The version in `Coverage` went from 12 to 14, so all ordinary ones do. |

Below are the passages that were cut or much shortened, as they stood at commit 123331c4. They are not kept up to date.

## [architecture.md](../docs/architecture.md)

### Inside `worker/core`

A request that a thread waits on is normally opened at once. Those of a `map` queue in their run's `Agenda`, with lost work before new work, and the deepest first.
In each `Scheduler.tick`, every `Run` has its `Starter` open requests until it meets one of two limits:

- The `Window` is about 80 ms of work for each slot, or enough to cover the round trip. A claim that sits in a queue stalls its waiters everywhere.
- The `Budget` is memory, which waiting parents fill. A grant that finds none is given back, and a thread that would grow waits in `Pauses`.

`DueWork` exempts the due call from both limits and gives it a reserve slot, so neither can stop a run for good.

### Silent peers

So in a sound cluster, a worker or a separate hub can pause for 3 seconds and no function runs twice. After 1.5 seconds, a client's lambda may, and so may the calls on a paused coordinator's own hub.

## [client.md](../docs/client.md)

### knotwork run

A call from `main` takes milliseconds, so the calls that follow it start early where they can. `Knotwork.map` streams millions of items if its lambda ends in the call.
Any other lambda gets a virtual thread, up to 16,384 at once while memory lasts. A call that `main` repeats is answered from a 32 MB cache.

Long arguments are cut short there. If the exception ends `main`, `run` prints a `knotwork replay` command
that shows them whole and runs the failed call on your machine.

After the run comes a table of its functions. `REQUESTS` counts the calls made, `EXECUTIONS` the bodies started, and `DUPLICATES` the share of requests that needed no body.
`CPU` is a function's time on a slot, without the calls beneath it, and `RESULTS` leaves out the content of `Ref`s. A hint follows for a function that is too cheap to be worth saving.

`--verify` runs a sample of bodies here, and compares their results bit for bit: each function's first 8 calls, and about 100 of a million.
The cluster answers the calls that those bodies make, so it is the impure function that is named, and not its callers. A sample can miss, so passing does not prove purity.

### Cluster

| Method | What it does |
| --- | --- |
| `mapRange` | Does the same for the indexes from one `int` up to, but not including, another. Workers make the items, so it is the quickest way to make millions of calls. All that is said of `map` holds for it. |

- A `map` gives what its calls would give one by one. They are sent ahead of their turn, so it fails if your iterator or consumer changes an item, what the lambda captured, or a static field or default that the calls depend on.
  It looks for such a change before each result, so put a large value that could change in a `Ref`.
  Items are read ahead too. After the last result the iterator is asked again, so a consumer may add to a queue. The `map` reads a collection a second time, and fails if the consumer has reordered or removed items. Any other iterator is read once, and every item that it has given is mapped, so throw from the consumer to stop. With a consumer, a concurrent collection is mapped one call at a time. When a `map` fails, its other calls are withdrawn.
  If the calls can reach an `acceptFirstAnswer` function, an iterator could change what they read. They are then made one by one, if the items are not in one of the JDK's collections.
  Calls in which your code asks whether a file exists are made one by one too, unless the items are in one of the JDK's collections. If a library asks, and the iterator may have changed that file meanwhile, the `map` fails. A new first answer that reads the outside always waits for its turn.
- Decoding a result runs your constructors, `hashCode` and `compareTo`. Submitted calls' results are decoded on other threads as they arrive. If that could use a static `DecimalFormat` or `SimpleDateFormat` with no lock, `submit` says so, waits for the result and decodes it on your thread.
- Read a returned `Ref` before closing the `Cluster`, since it is fetched when first read. Its content then stays in memory for as long as you hold the `Ref`.

### When the cluster cannot take a call

A stream keeps up to 524,288 calls unanswered, or as many as the cluster allows of a range, or of a long list of small immutable items. It holds at most 512 MB of answers, or a quarter of the heap. If the answers of a `Cluster.map` outgrow that, the rest wait in a temporary file.
With a consumer, it reads ahead only as many items as fill an eighth of the heap.

Answers come no faster than the client reads them, and meanwhile the run's other calls wait. If the control leader runs out of room for answers, it makes their calls again later, so a lambda can run twice.

### knotwork call

An instance function takes its object first. If that object's class overrides the function, the override runs, and must be a `@Knot` function too.

| Java | JSON |
| --- | --- |
| `DoubleSummaryStatistics` and its kin | In a result only, an object with `count`, `sum`, `min`, `average` and `max` |
| Any other class | An object with every field, transient ones too, since no constructor runs. A hidden field is `"com.acme.Base.id"`. A collection with state of its own adds `"@elements"`. |
| An object that a static field leads to | Its fields, and `"@constant":"com.acme.Side.BUY"`. It is read as that very object, unless its fields were edited. |
| An object that occurs twice, and has no `equals` or a field that can change | Its fields each time, and an `"@id"`. Those with one id are read as one object, unless their fields differ. |
| A sorted map or set with a comparator of its own | An object with `"@type"`, `"@comparator"` and `"@elements"`. If the comparator is a lambda, it is `"unknown"`, and only the elements can be passed on. One in reverse order that is declared as a `Map` or a `Set` is plain, unless the next row applies. |
| A sorted map or set that is declared as a `Map` or a `Set` | It names its class if a key is a `BigDecimal`, or an object of yours that is not written as a string. |
| A value whose class is not the declared one | Its class's JSON with `"@type":"com.acme.FullName"`, or else `["com.acme.FullName", JSON]`. A member of a sealed interface has its simple name, unless another shares it. A map of strings takes only the second form. |
| Under `Object` and the like | A string, a boolean, an `Integer`, a `Double`, a list and a map with string keys need no name, and nor does a whole number too large for a smaller type. So a small `Long` is `["java.lang.Long",5]`. |

A wrapper or a view of a sorted map or set, such as `Collections.unmodifiableMap`, is written as the sorted one is. Guava's union or difference of such a set has the comparator `"unknown"`, and so has its sorted multiset.
So has the set of its entries, and any other Guava view that has a key of such a map or set behind it, such as a table's cells or a multimap's values.

Which objects are one matters only to a function that **may compare** them. That is one whose code uses `==` on values that could be of their class, or assigns their fields.
For arrays and other objects without `equals`, it is also one that could search for them or use them as keys, or that gives a large library such an object other than an array.

An array or a collection that occurs twice or is static is simply repeated, unless some function of the program may compare it. It is then written as `{"@id":"NAME","@elements":[...]}`, or with `"@constant"` in place of the id.
So is a changeable one that some function **may notice**, by giving it to a large library or by writing to one that it has not just made. If that one is a field's value it stays plain, and its object gains a member such as `"@parts":{"times":{"@id":"NAME"}}`.
Python is always told, and shows it as a subclass of `list` or `dict`.

JSON does not say whether like objects in two arguments are one object. Unless they are records, the call is made with them apart and as one, and is refused if the answers differ. Arrays and collections count only if the function may compare or notice them.
If it may compare them, and there is more than one pair or it can reach a first answer, it is refused at once.
Give those that are one the same `"@id":"NAME"`, and the others different ones. Python needs no ids, since it tells which are one.
A call that is not refused gets what its text says, which is a new object wherever there is no mark, so give ids to parts that you cut out of a result and mean to be one.
If a result holds several such objects and some function may compare them, each has `"@like":true`, and a call that gets them is in the same doubt.

A function that can reach a first answer gets its arguments built as every release has built them, so that its answers are found. Where that would show, the call is refused, and the error says what to write.
That happens if the function may compare or notice an object that Python passes twice, or an array or a collection that was printed with a mark, and if a result's `HashMap` or `HashSet` would lose its order. In a program with first answers, such a table is written as `{"@ordered":true,"@elements":...}`.

Arguments are read strictly. A number must fit its type as a Java literal must, a time must pass its type's own `parse`, and no two keys of a map or items of a set may be equal.
Files and streams are in UTF-8. Where the locale lacks a character, write it on the command line as a JSON escape.

### Streaming calls

`knotwork call --stream app.jar` prints `{"ready":true}`, and then answers each line of its input with one line. Up to 4,096 calls
run at once, and answers come in any order, with NaN and the infinities unquoted. If a request has `"markDecimals":true`, each `BigDecimal`
in its answer has an exponent with a small `e`, as in `1.10e0`, which a double never has.
Arguments are made one request at a time, in order, so constructors need not be safe for threads. A request's arguments and result are also encoded and printed while no other's are.
If a request has `"label":"NAME"`, objects other than records whose member `NAME` has the same value are read as one, and no others are taken for one or refused. An array takes a label as `{"NAME":7,"@elements":[...]}`. The result then has such a wrapper around each array or collection that is an argument's, is static or occurs twice, except for those of `List.of` and its like that nothing compares.
With `"dependsOnFiles":true` a request makes no call, and its result says whether its function may reach an `acceptFirstAnswer` function or ask whether a file exists.
Requests may have a `"group":"NAME"`. If such a request has `"readAt":MILLIS`, it fails if its call asks about a file that may have changed since that time. Once one of a group is accepted, the others wait out an outage, and `{"id":9,"withdraw":"NAME"}` withdraws those that are unfinished, and each gets an error.
`{"id":9,"cancel":ID}` withdraws one call, whose error does not fail the run. The requests for binary arrays and handles are private to the Python module.
`{"id":10,"goodbye":"failed"}` sets how the run is shown once the input ends, and also takes `finished` and `abandoned`. Without it the run is finished, or with `--await-goodbye` abandoned. Any error fails it. So does a last line of `exit`, a space and any byte but 0, which gets no answer. By that the Python module tells a script's exit status, where the C library is glibc.

## [commands.md](../docs/commands.md)

`bin/knotwork COMMAND --help` describes each command. The exit status is 0 on success, 1 on failure, and 2 for a mistyped command. `run --verify` and `health` also use 3, and `run` passes on the program's own status. Output that cannot be written is a failure, but under `run` the program decides, as under `java`. Results go to standard output, and
everything else to standard error. In a checkout, `bin/knotwork` first builds the sources if they have changed, and running nodes keep the build that they started with.

| To | Use |
| --- | --- |
| Look after one | `status`, `web`, `health`, `drain`, `forget`, `retain`, `await-stripes`, `credentials`, `revoke`, `share`, `usage`, `audit` |

### Environment

| Variable | Meaning |
| --- | --- |
| `KNOTWORK_JAVA_OPTS` | More JVM flags for the command and for any nodes that it starts. A collector that is chosen here, or in the JVM's own variables, takes the place of the parallel one. |

### run

| Option | Meaning |
| --- | --- |
| `--detach` | Leaves accepted calls running after Ctrl-C or the program's end. A plain loop's calls that began early are withdrawn, since the program never made them, and `runs` does not count those that had not ended. Use a `map` for calls that are to go on. |

### submit, fetch and delete

`submit` runs `main` on the cluster too, and prints the run's id. `fetch` brings back its output, files and exit status, which stay until `delete`. `runs --submitted` lists such runs.

### call

`call` calls one function with JSON arguments. With `--stream` it answers lines of JSON, and `--await-goodbye` is for a program that writes them. With `--saved-only` no function runs, and a call fails unless its result is saved.

### inspect and replay

In place of a function and its arguments, both take the `.call` file that a failed `run` names, unless it was `--quiet`. The file still works after you edit a function's body, so you can try a fix on it.
It is refused if the fields of a class in its arguments have changed. The call gets the time zone, locales and system properties that it had in the run, but this machine's cores and files.
Environment variables and properties that look secret are not kept. If one of those or the charset differs, you are told, and `replay` exits with 1 even if the call returns.
The latest 20 are kept in `~/.cache/knotwork-calls`. Arguments over 64 MB need the cluster on which the call failed.

### drop

`drop` discards the saved results of a function, with all its overloads, and of every function that can call it. First answers go only if their function is named or its code calls the named one, and not because it uses reflection.
Every call that a client makes after the command has ended gets a new result, in open runs too, so rerun one that has used the old. `forget` frees their disk.
Like `forget`, it takes a node's credentials, since it changes what everybody gets.

| The function's code | Its first answers |
| --- | --- |
| Calls the named one on some path: directly, through other methods, or in a lambda that it hands straight to `Knotwork` or a stream | They go. |
| Might call it, as through an interface, a stored lambda, a `compareTo`, a `toString` or a class initializer | They stay saved, and every call of the function gets an error until you decide. |

The error names both commands. Either one settles all the drops so far for that function, which may also have been written after them.

With `--allow-new`, it drops nothing, and lets a function's calls run although they may have answers that cannot be found. Those that can be found are still served. The name `Knot.acceptFirstAnswer` stands for every such function.

### Following runs

| Command | What it does |
| --- | --- |
| `runs` | Lists open and recent runs, also with `--json`. A call that was withdrawn before it ended is not counted. Their states, times, tables and logs outlast a change of leader, but for about its last second. |
| `cancel` ID | For the run's owner or an operator. Drops the run's unfinished calls, and refuses any more, also from a client that is paused or cut off. The cluster remembers the last 100,000 cancels. Its saved results stay, and other runs that share its calls go on. |

| State | Meaning |
| --- | --- |
| detached | Its client has gone, and accepted calls are still being finished. Or its client may be back: it has 5 seconds after closing its link, and 15 after falling silent or losing its hub or leader. |
| failed | It ended with another status, or such a call threw, even if that was caught. An exception that closes a `Cluster` on its way out fails the run too, and so does a detached call that throws. |
| abandoned | Its client left before its program's end, as by Ctrl-C with `--detach`, or never said how it ended. A run whose client was only paused or cut off goes on when that returns. |

### stress

In the JSON, `correct` says whether `digest` equals `expected_digest`, and `executions` should equal `distinct_calls`. `wall_seconds` runs from the first submission to the last answer.
`efficiency` is the useful work, `rounds` times `nanos_per_round`, over the time of all `cores`, so it assumes workers as fast as the client. `busy_share` is the share of the slots' time that went into calls,
`least_busy_share` compares the least busy worker with the mean, and `longest_stall_seconds` is the longest time between two answers.

### up and down

Given a folder that holds a cluster, `up` starts only the nodes that are down, and options that are left out stay as they were. `--workers` and `--hubs` add or stop nodes.
`--slots` and `--worker-heap` apply to the workers that start from then on. `--coordinators`, `--shards` and `--base-port` cannot change.

The folder has the cluster's `credentials`, its `logs`, each coordinator's data, and `cluster.json`. That file gives the `address`, and the `name`, `role`, `pid`, `dir` and `log` of each of the `nodes`.
It is safe to read at any time. A worker that restarts gets a new `pid`.

### For operators

| Command | What it does |
| --- | --- |
| `status` | Shows coordinators, shards, hubs, open runs, stalled calls, and each worker with its longest-running call, also with `--json`. It fails without a majority. |
| `credentials` | With `--dir D`, writes credentials into `D/node`, `D/worker`, `D/client` and `D/authority`. With `--user NAME` too, it adds `D/users/NAME`. |
| `revoke` NAME | Shuts a user out, and cancels their open runs. With `--except FOLDER`, that one folder of theirs is let in. |

### Nodes

`coordinator`, `hub` and `worker` each run one node until it is stopped, as Deploying shows. A worker's process is a small supervisor, which starts another JVM if a call crashes the first.

| Option | Meaning |
| --- | --- |
| `--shards N` | The shards in each stripe, for the life of the cluster. Left out, it is what the folder or the other coordinators have. A new cluster gets one for every four cores of a stripe, from one for each coordinator up to 16. |

## [deploying.md](../docs/deploying.md)

Every machine needs Linux with glibc and bash, a JDK 25 and the distribution archive. A client needs the same JDK as the workers that are to serve it. Programs need no deployment: `knotwork run` and
`Cluster` send their code to the workers. For a cluster on one machine, use `up`.

### Set up a cluster

   `cache-classes` writes 300 MB into `lib/0.2.0`: the patched JDK on which programs run, and caches that halve a worker's start.
   Run it again after changing the JDK or Knotwork. Without it, the first worker or `run` patches the JDK in `KNOTWORK_CACHE`.
   You may unpack a release over an earlier one. It reads only its own folder in `lib`, and you may delete whatever else is there, but for the file `version`.

### Sizing

The middle rows were measured as they stand. The servers of the last carried that rate from 800 cores, with calls a tenth as long, and the busiest hubs were full.
So allow a stripe for every 2 million calls a second, and a hub for every 450,000. Far more stripes than that lengthen the round trips, since a busy hub sends to each coordinator's machine in turn, 4,000 times a second in all.

### Large shared results

Workers that have read 16 MB of large results or `Ref`s pass them to each other, so the servers send each about once for every 24 to 48 workers. Such a worker listens on port 7420, or on one of the next 15 if that is taken, at the address from which it reaches the cluster.
If a firewall is in the way, or with `--peer-port 0`, everything comes from the servers, and their networks set the pace. So it does for results under 256 KB.
A worker caches such content outside its heap, in up to a quarter of the heap's size beyond 2 GB, and in no more than a third of the machine's other memory. A hub with the largest heap caches 1.5 GB.

### Memory

| What | Budget |
| --- | --- |
| Recent results, outside the heap | For each shard, a sixteenth of the heap's size, from 32 to 256 MiB, less up to a quarter so that stores do not merge at the same time |
| Filters of older results, at 2 bytes each, outside the heap | The heap's size, or a quarter of memory if that is less. `-Dknotwork.filterMiB=N` sets another. |

Filters beyond the budget are searched where they lie in the page cache, which costs little more. Up to half of the machine's memory is mapped for that. Those pages show in the process's resident size, but not in its `RssAnon`, and the system takes them back when it needs them.
If the page cache cannot hold them either, the disk sets the pace.
So have memory for the filters of all the nights that you keep, at 8.2 GB a night.

## [functions.md](../docs/functions.md)

### Purity

A function may change only what it made. It may read only its arguments, its code and constants, and the inputs from the machine that Knotwork carries to it, such as the locale. That page also covers writing files. Its body may run on any worker, more than once, or not at all.
Values lists the types that it may take and return.

You may use a static `DecimalFormat` or `SimpleDateFormat`, and a getter with no parameters may fill a private field on first use.
Libraries follow the same rules, and Knotwork ships a list of the fields that well-known ones may write: their caches, lazy fields and working space. You may not change their settings, or what a cache gives you.
The list covers the usual loggers, Caffeine, Guava, Jackson, Gson, Strata, finmath, Joda-Time, Moneta, Commons Math, Lang and IO, ojAlgo, EJML, Vavr, JGraphT, JTS, Tablesaw, POI, OpenCSV,
FreeMarker, JsonPath, jsoup, Protocol Buffers, Spring's expressions, ICU, Typesafe Config, zstd-jni and Netty's unpooled buffers. Each entry has its reason.
If a library is refused for a harmless write, as H2 and JEXL are, put the fields that the error names in your resource `META-INF/knotwork/caches`, one on each line.
To make a `BouncyCastleProvider` in a function, list `org.bouncycastle.jce.provider.BouncyCastleProvider.keyInfoConverters`, and do not rely on one that only `main` has made.
Apfloat's `pi`, and what uses it, is refused, because its caches change the last digits of later answers.
Weka's classifiers and filters are refused, because Weka lists the environment variables when it starts. Its `Instances` cannot be passed if they have a nominal attribute.

`@Cache` or such a line is your promise that a field is safe for threads and never changes an answer. Nothing checks it. Native code is not checked.
A function may use a static `Semaphore` if it releases the permits that it acquires. It may give work to a static pool, but may not ask for its queue, its factory or its counts of tasks, nor start or run a static `Thread`.
`run --verify` recomputes a sample of calls, and can show a broken promise.

### Guava and Caffeine caches

| Use | What happens |
| --- | --- |
| `get(key, loader)` | The loader may use only what the key holds: the key itself, or the parts of a record, a `List.of` or a text with separators that the same method or a helper with no branches makes. Nothing may change them in between. So `get(p.currency(), () -> rate(p.currency()))` is allowed, and `get(days / 30, () -> rate(days))` is refused. |
| `getIfPresent`, and `put` after a miss | The same holds for the code between the two, which must be in one method, and a hit must give the same as a miss. Each call computes its own value. |
| Two loaders for one cache, or filling a cache that is passed as a parameter | It is refused. Give each loader a cache, and name the cache by the one field that it was built for, or by a plain getter. |
| Any other `getIfPresent` | It may ask for what the initializer of the cache's class has put there, or for any key if nothing else fills that cache. |
| In `main` | A `put`, or a load that a function would be refused, is a change to static state. Once `main` has called a function that uses the cache, such a load, a miss with no `put` after it, or a look at its size or entries, is an error. |

A cache's `stats()` count only what one process has done, and must not affect an answer. With `@Cache` on its field, none of these checks applies, and all calls on a worker share every entry.

### Plain calls

| Calls go one at a time if | Example |
| --- | --- |
| More than about a million bytecodes lie between two of them | Each argument is built by a heavy library routine. Build the list first. A helper that only computes with numbers may take a second. |
| They can reach an `acceptFirstAnswer` function | It could read a file that has yet to be written. Use a `map` whose lambda ends in a call of an ordinary function. |
| Your own code in them, or in their callees, handles files | It could write a file before its turn, or ask about one too soon. Use a `map`. |

In `main`, it also looks through each part of a parallel stream, and through the tasks in an executor's queue. The common pool gets up to 192 more threads while its own wait for calls.

After a second of that, `run` names the line and the reason. Knotwork does not look ahead in a `Cluster` client's own code, but it does in the lambdas and functions that the client sends.
Nor does it in a call that runs in a child process after a crash. A body has at most 65,536 calls, or 32 MB, started early.

### map and fork

| Call | What it does |
| --- | --- |
| `Knotwork.fork(lambda)`, `join()` | It runs one branch beside its parent. In `main` the lambda runs at once, and only its calls do. What the branch throws comes out of `join`. In `main`, a `KnotworkException` that cuts the lambda short comes out of `fork`. |

### Lambdas that change things

| Lambda | Its calls run |
| --- | --- |
| `i -> f(i)`, where `f` itself has `acceptFirstAnswer` and its caller does not | In parallel in `main`, if 16 or more items are left and `f` reads nothing from outside but files. Neither `f` nor the lambda may write a log, or call another function that handles files or has native code. Only the answers that plain Java reaches are kept. Otherwise one at a time. |
| `i -> f(i)`, where `f` needs a new first answer that reads the outside, or changes a file that is neither a log nor temporary | Each such item in its turn. The rest are then tried again. |
| A `fork` that changes something, and any in `main` | As plain calls do, but its parent does not wait for a call that it ends with |

These count as changes too: writing a file, using a stream or socket that the lambda did not open, logging, taking a `Lock`, calling native code or JDBC, starting a thread or a parallel stream, using a thread-local,
and in `main` your own `synchronized`, any use of a `@Cache` field, and the first use of a class that has an initializer, or of a lazy field in static state. After that last kind, the later items are tried again. A parent that changes what an unfinished `fork` captured waits for it first.
If your own code in the fork's calls handles files, so does a parent that uses or asks about any file, or starts a thread or a process. A lambda or a function waits for such forks of its own before it ends. If only a library in the fork can ask about a file, the parent waits before any change of the kinds above.
Such a fork in `main` ends before `main` goes on if the program has a file open, has mapped one, or has started a thread or a process.
If your own code in any function can change a file, a lambda's reading or asking about any file counts as a change.

In `main`, if the loader of a library's cache catches the `Error` that stops an item, and the cache keeps its fallback, the run ends with an error. Fill such a cache before the `map`.

A lambda may therefore run more than once, and make calls that a loop would not have made, from values that an earlier item was about to change. Those calls are withdrawn if they last.
A logger that has its own buffer or thread can repeat a line, but for the JDK's, and in `main` Logback and Log4j. Trying a lambda takes time for each object that it can reach, so put a large table in a `Ref`.

### Calls ahead of their turn

A call that was started early, for an item of any `map`, by a `fork` or beside an unjoined one that handles files, is stopped just before it or one of its callees would do one of these things. It is made again once plain Java would have reached it.

So items that each need a first answer of their own run one at a time until those answers are saved, unless they end in that call in `main`. To take many at once, use `Cluster.submit`.
If the client has gone, the cluster gives a stopped call its turn once the calls of all earlier items have returned. It can do so for a `map` whose lambda ends in the call, and for a `Cluster.map` that returns a list.
The cluster keeps up to 65,536 stopped calls of such a `Cluster.map`. Any other call that stops while its client is there is handed back, so if the client dies before sending it again, that map ends there.
A stopped call is withdrawn, with a line in the run's log, if an earlier one failed, or if its turn comes only after more of the client's own code, such as a consumer.
In `main`, a `fork` cannot be made again, so one whose own code changes files ends before `main` goes on. A change that its code does not show ends the run with an error. If a library makes it, give the library a `Path` or a `File`.

### Exceptions and failures

An `IOException`, `UncheckedIOException` or `AssertionError` that **comes from data in memory**, as a parser's does, is saved and caught like any other exception. It comes from data if the call and its threads
have used no file, socket, process or native code, have compared `System.currentTimeMillis` with no deadline, and have met no failure of circumstance. Printing, loggers, class initializers and the program's own resources do not count.
In a function with `acceptFirstAnswer` it is always a failure of circumstance, so read in one function and parse in another.

Some of these failures may be one worker's own: a file that is missing or cannot be opened, a missing native library, or a property or a variable that differs from yours. Such a call is tried on up to three workers before any caller sees its failure. If no other worker is in touch just then, as after a coordinator's loss, the failure stands.
If several have tried, the error names them, in the message of a `KnotworkException` or else in a suppressed exception. Once five calls have failed on a worker and succeeded elsewhere, it gets no more of that run's calls, unless no other worker is left.

A body that meets a **passing fault** and carries on is run again, since its result could be a fallback. After three such runs it fails with an error that names the fault and the line.
Passing faults are an I/O error of a file, a socket or a process, a lost database connection, and a wait that timed out. An error in the data, such as an `EOFException`, is none,
and neither is a file that a library looks for and does without. To see whether a file is there, ask `Files.exists` rather than catching the exception. The result then follows the file.

Knotwork never interrupts a function, and discards the outcome of one that it has stopped. If a call that has used a cache is stopped, starts over or fails by circumstance, the cache may hold a fallback or an
unfinished future. The same goes for a cache or a class that the call's own threads were filling. The worker then loads the program afresh, and runs that program's other calls again. Their callers see only a delay. A `map` whose lambda caused that makes its calls one at a time from then on.

| A call that | Ends in |
| --- | --- |
| Needs its own result | An error that names the cycle, after about 2 seconds. A function that catches it gets the same error from its later calls. A slow call is never taken for a cycle. |
| Exhausts the heap or crashes the JVM | An error, once it has done so alone in a child process. A slow leak counts once it keeps nine tenths of the heap, and collections have taken half of the time for 20 seconds. |
| Never returns | Nothing, since calls have no time limit. Cancelling its run stops it within seconds. If it is in native code or the JDK, its worker restarts. One that holds a lock gets up to 30 seconds, while other runs use its program and none is blocked. |

A call that crashes restarts at most four workers, and at most half of them or two of three, and the calls beside it run again. For 30 seconds, those workers run that function only in child processes.
Each has at most two children at work, with the same heap limit as itself. The worker's log has the JVM's summary of each crash, and `hs_err_pid*.log` in its working folder has the full report of its own.

A worker that gets SIGKILL, as from the kernel for want of memory, stays down until systemd or `knotwork up` starts it. The call is blamed only if that happens ten times in a row while it runs alone.

### Locks, threads and initializers

| Inside a function | What happens |
| --- | --- |
| A `MessageDigest` in a static `ThreadLocal` | It is an error to call a function that uses it, or to return or throw from one, while it holds input. |
| Calls that deadlock on locks or permits, where one thread would not | They begin again within seconds, one at a time. It takes about ten if a wait has a time limit, or the program has a timer or a thread of its own. |
| `join` under a lock, of a fork made before it | The body starts over, and runs its forks where they are made. |
| Initializers that deadlock on two threads, as when two classes use each other | The worker restarts within seconds, and then runs them on one thread. If that happens as the lambdas of `main` receive their results, the run ends with an error, and the next run avoids it. |
| `tryLock`, or `tryAcquire` on a shared semaphore, outside loggers and the caches of well-known libraries | It waits up to 10 seconds beyond any time limit of its own, since in plain Java no other call would hold the lock. A lock that stays taken, or that `isLocked` finds taken, is a passing fault. The former also makes the function run one call at a time. |
| `Thread.sleep`, or I/O with a timeout | It keeps its slot, as work would. A wait for a lock, a future or a notification gives it back, and so do the repeated sleeps of a call that has used a cache, if no slot is free. |

A lock excludes only the threads of one worker. A holder waits for its callee for as long as that takes, and Knotwork acts only on a real deadlock, on one worker or across several.
The worker then loads the program afresh, and `run` names the functions. From then on that worker runs their calls one at a time, each with all its lambdas and callees on one thread, so a callee can run once on each worker.
A wait that only a timer will end, or one of over ten seconds behind a read lock or a stamped lock that a thread of your own holds, can be taken for a deadlock too. Callers still get one answer. To keep such calls parallel, make them outside locks, and take locks in one order.

Cancelling a call frees its locks, and stops the loops that it gave to other threads. That can make the worker load the program afresh too.

## [guarantees.md](../docs/guarantees.md)

### What the 10 seconds cover

Lost work goes before all new work of its run, and so do the calls that it needs next. The calls that were running start again without waiting for their parents, and go first on the worker that has them.
If every slot is in a long call, they get extra slots: 6 on each worker, and up to 96 while its heap is under 40% full. A run that has no slot on a worker gets one of these too. Among several users, these go to the one whose turn it is. Lost work keeps its user's other runs from a slot for at most 2 seconds.

### Slow disks

No slow disk can cause a wrong answer or lose a result. But every answer waits for syncs, so slow disks can exceed P4's time limit in two ways.
Leaders whose disks are slow to write hand over to a majority of quick ones, within the 10 seconds. Nothing bounds the wait in these cases:

## [inputs.md](../docs/inputs.md)

| A function that | Gets |
| --- | --- |
| Uses the default time zone, locale, charset or line separator, the number of cores, the size of the heap or of the common pool, or `assert` | What your process has at the top-level call. A parallel stream is cut as it would be there. |
| Uses a time zone's rules | An error if your machine and the worker have different editions of them, unless the zone's offset is fixed, as UTC's is |
| Lists the charsets, zones or file systems, or looks for one or for a URL protocol that the JDK lacks | An error if your program has a provider of that kind, since a worker does not install it |
| Takes an algorithm from the security providers | An error if `main` has put a provider before the JDK's, or has added one that it needs |
| Looks for a provider or a JDBC driver that a class initializer of yours registers | An error, unless the function's class is that class, or the function uses it before its first branch. A library may not register a provider, nor a driver that is not listed as a service. |
| Reads a system property or an environment variable | Nothing if your process has none, and the value if the worker has the same. Otherwise it gets an error, since values may be secrets and are not sent. A number or a boolean in one of the JDK's own properties, such as `jdk.xml.maxElementDepth`, is sent. |
| Asks whether a file exists, or of what kind it is, or reads its thread's name | What your process says, or an error |
| Asks anything else of the machine or the JVM, such as free memory, disk space, network interfaces or a management bean | An error, unless it accepts its first answer |
| Changes a default, a property, `System.out` or the like | An error. A class initializer may set a default to what your process has, and may add a property, a security provider or a JDBC driver, which no other program sees. |
| Goes through a `HashMap` or `HashSet` whose keys are your enums, or records with them | An error if running the body again in the reverse order changes its result, since the order is arbitrary in plain Java. That test can miss a dependence, and takes time, so use an `EnumMap`. |

The hash codes of enums, classes and currencies, and the order of `Set.of` and `Map.of`, are the same on every worker and in `main`
under `knotwork run`.

Some inputs are not checked, and the first result stands: unseeded random numbers, `nanoTime`, the process id, other identity hash codes, `Math`
called by reflection, and native code. `currentTimeMillis` is refused if it becomes a date or a number of days, or if a function passes it on and later makes a date from any number.
If a function's own code uses `currentTimeMillis` for more than a duration, every `run`, `explain` and `Cluster` names it and the line, unless it accepts its first answer.
Loggers may read what they like. Other libraries get your `os.name` and the like, your temporary, home and working folders, and your `java.home`, class path and library path. One that then loads native code for another system, writes into a folder that the worker lacks, or reads what those paths name, is refused. It may read a jar of your class path that the worker has too.
A call is also refused if it changes a file and uses both its relative name and the absolute one that a library made of it, or if a library's initializer asks a management bean or the like.
If those settings change none of its answers, list the class that the error names in `META-INF/knotwork/caches`, and it gets the worker's. Libraries may
note the time in an initializer, a constructor or a stopwatch, and scan the class path through their class loader. If their initializer reads the year, the results hold for that year.

### Whether a file exists

`Files.exists`, `File.isDirectory` and their kin are answered on the worker, and the answers are saved with the result and with those of its callers.
Your process asks the same questions whenever it takes such a result. Where it sees otherwise, the calls that asked run again, so each state of the files has a result of its own.
The same goes for a call that fails, and for the results and class initializers from which a new first answer is made.
Such an answer is saved only once your process has confirmed them, so its body runs twice. A top-level call that needs over 200 such rounds is refused, and gets further each time that you run it.
What a call has asked before it fills a cache or a lazy field goes with every later result on that worker.
A library may likewise look for a file of settings, and do without it for as long as you have none.

Your own code gets an error if it asks by an absolute path about a file that you and the worker see differently. So does a call whose paths, with its callees', come to over 64 KB when compressed.
If a call waits for a file, its last answer counts. A class initializer asks only once, so it is an error if its file comes or goes while your process runs.

A file that a function has made on a worker's machine is the functions' own work. There it exists for every later call, whatever your process sees, and a saved result that says otherwise gives way.
If your process misses such a file, a worker looks again, and the calls that found it run again if it has gone.
Functions change files on the worker's disk, so one that removes or writes into what only your process has gets an error.

### Changing files

A function may write to a file, and may read back what it has made itself. A link or a move does not make another file its own. A saved call does not repeat its changes.

| A function that | Gets |
| --- | --- |
| Uses a file or a folder from `Files.createTempFile` or its kin, or such a name with a further extension | No restriction. This is the way to keep scratch files. |
| Makes any other change | Plain Java's order, since it waits for its turn. A `map` of such calls makes them one at a time, so it is faster to write the results in `main`. |
| Makes such a change in a class initializer or on another thread | An error. A library may unpack native code into the temporary folder, and may keep other files if you list its class in `META-INF/knotwork/caches`. |
| Makes or removes a file after asking whether it is there, also through its callees, or by a method that throws otherwise, such as `Files.createFile`, `delete` or `move` | A second run of its body, whose changes are undone, and an error unless that ends alike. So `if (!dir.exists()) dir.mkdirs()` works, and claiming a job by a file does not. |
| Uses what `delete`, `deleteIfExists`, `mkdir`, `mkdirs`, `createNewFile` or `renameTo` returns | An error, unless it has made that file or accepts its first answer. It may ignore the value, or throw if it is false. |

A log shows what has run, and not what plain Java would have run: its lines can be in any order, repeated, or from calls past one that throws. The same holds for what native code writes.
An attempt that is cut short, as by a crash, leaves its changes, and the next attempt finds them.

### Accepting the first answer

The file is then read on a worker, and the first result is kept for good. To have it read again, change an argument such
as `edition`. The declaration covers the function's `map` and `fork` lambdas, but not its callees or other threads. A property or a variable that you have set must still be the same on the worker, unless it describes the machine, as `user.dir` does. It gets the worker's variables where you have none or it lists them all, and so does its library for `HOME`, `PATH` and the like, or for one that your code does not name. A class that it initializes has none of these exceptions. What it reads may not be kept in a static field, so a class initializer may not read a file for it, unless you list that class in `META-INF/knotwork/caches`. A library that reads a file on first use and keeps it is refused too, unless an unrelated method does the keeping. Jackson keeps no file that it parses, so its mappers and readers may open one.

- An edit to a jar's manifest, to its licence or to its files in `META-INF/maven`, which a new version or a newer Knotwork brings.
- A change of `Main-Class` or of the way of calling, or an edit to a class with a `main` or a client's lambda that the function does not use. A library may load such a class for it only if the function names it, as `Report.class`.
- An edit to a listed codec whose type the function's arguments, result and exceptions cannot hold.
- An edit to `META-INF/knotwork/caches`. If it lists a filled field of the call's own arguments, the answer is found as long as the caller's field holds what it held then.

What the arguments' caches hold makes no difference either, also in a `Ref`, whose content a worker fetches for that. An argument that is a constant with a memoized supplier counts as reading its field, so an edit to its initializer can replace the answer. For all this, a new first answer takes one more call, and a look-up for each class in its arguments.
An answer that an earlier release saved outlives these edits once a call has asked for it in this release.

### Answers that cannot be found

A call that may have an answer under a key which can no longer be made is refused, so that it does not get a second one. That happens if nothing is found and one of these holds:

- The cluster holds such results, and this build has yet to find one of the function's old answers. Nothing else shows that its class path and its list of caches are as they were, so a new function is refused too.
- An earlier release saved an answer for these arguments in a program that had read something of its JDK, and your settings differ from that caller's. Examples are `java.version`, `JAVA_HOME`, the security providers and `Math.exp`. To keep such answers, have this release ask for them before you update the JDK.

`knotwork drop --allow-new` lets such calls run, for every function if you name `Knot.acceptFirstAnswer`. A new cluster holds no earlier release's results, and neither does one after `forget --older-than 0s --first-answers`.

### Who shares results

A result is saved with a note of the inputs that its program had read on that worker. Two users share it if they agree on
those, whatever else differs between them. Otherwise each gets a result of their own. A class that names one of the
`Math` methods above counts as reading it. Each change of a default or a property between two top-level calls loads
the program again on the workers, so make such changes at the start of `main`.

A first answer is also shared by users who differ in their JDK, their processor or their heap's size, in `-ea`, in the user, system or folders that a library reads, or in a property that only the JDK has looked for and not found.

### Passing faults

If a class initializer fails, so do the calls that needed it, even those that catch the error. The worker loads the
program afresh for the next run, or after 5 seconds for the same one. Likewise, an `OutOfMemoryError` or `StackOverflowError` fails its call even where the JDK catches it, as `CompletableFuture.exceptionally` does.

## [monitoring.md](../docs/monitoring.md)

Both are ordinary clients. They take `--cluster` and `KNOTWORK_CREDENTIALS`, run on any machine, and change nothing.
Nodes have no HTTP port. List every coordinator in `--cluster`, so that they can start while one is down.

### The page

| Part | What it shows |
| --- | --- |
| Runs | Each run's arguments, start, progress and time left. `+` and `≥` mean that its client has not said how many calls it will make. A run is *failed* if its program ended with an error, and *abandoned* if its client left early: see the states. |
| Workers | A cell for each worker. One that went without draining stays for up to an hour, outlined in red, whichever coordinator leads. |
| Coordinators | Whether each votes, the groups that it leads, and its disk. While the cluster does not answer, the banner names those that are out of reach. |
| Stalled calls | The longest of a sample of waits. The parent of a large tree waits long in a sound run too. |

### Health

| Word | Exit status | HTTP | When |
| --- | --- | --- | --- |
| `healthy` | 0 | 200 | Every group's leader has heard every member within 2 seconds and none is 5 seconds behind, every hub reaches the leaders and none has gone in the last two minutes without being told to stop, a worker is connected, none was lost in the last two minutes or mostly collects garbage, no node is sick or drained, no disk is so full that calls are refused, the coordinators' clocks agree, and any `retain` rule works. |
| `degraded` | 3 | 503 | Every group has a leader, but something else of that is missing. |

A hub that reaches no coordinator counts as gone. After two minutes it is no longer missed, like one that was removed, so alert on the number of hubs. A change of leader starts those two minutes again.

A silent cluster is called unavailable after 5 seconds over HTTP, and after 12 by the command. With `--wait SECONDS` the command keeps asking
until the cluster is healthy, which is what a rolling restart needs:

### Logs

Nodes log to standard error. In normal running they say only that they have started, and which groups they lead. A line that starts with `Lost` names a worker or a hub, and the reason.
One that starts with `No link` or `No full set of leaders` means that the node has missed a peer or a majority for 3 seconds. It is repeated each minute until a line says that the trouble is over.

## [operations.md](../docs/operations.md)

Every procedure here may be done while runs are going on, but for a restore, an upgrade and starting afresh on empty folders. Deploying sets a cluster up.

### Workers and hubs

A worker that cannot write to its cache folder first drops what is not in use there. If that does not help, it hands its calls back and stays out of the cluster until there is room, and its log says why.
One whose patched JDK is deleted hands its calls back too, and returns on a new one. A worker's child processes get neither its agents nor its JMX settings.

### Updating the JDK

If there are workers and none has a run's JDK, its calls fail after 5 seconds with an error that names both sides' JDKs. They first wait until a minute has passed since the last such worker left, in case it is only restarting.

### Coordinators

| To | Do |
| --- | --- |
| Do either on a cluster made by `up` | `kill` the `pid` in `cluster.json`, remove the node's `dir` if it is to be replaced, and run `up` again. |

A cluster can gain stripes, but its coordinators and the shards in each stripe cannot change in number. Releases whose messages differ refuse each other's links, and say so. For such an upgrade,
let the runs end or cancel them, stop all nodes, and start the new release. If accepted calls are unfinished, its coordinators say so and exit, and the old release still opens their folders.

### Forgetting old results

- First answers stay, since they cannot be computed again. So does all that releases before 0.2.0 saved, where they cannot be told from the rest. `forget --first-answers` frees these too, and drops the ordinary results of all functions that can call such a function, whatever their age.
  A pass that keeps one dates it anew, so only an age of `0s` is sure to free them all.
- A process holds a `Ref` until its garbage collector has found it unused, so forgetting asks workers and long-lived clients to collect garbage.
- A worker that was frozen or cut off while content was freed restarts when it returns. A client whose run ended meanwhile is told to connect again.

Once `forget` has ended, no cache answers with a forgotten result. It is still no way to correct a function, since newer results that were computed from the old ones stay. Change the function's code, or use `drop`.

### Disk

`knotwork status` and the live page show each coordinator's free disk, and how long it will last at the rate of the last ten minutes, leaving out space that was freed just once. Sizing says how much to provide.

A coordinator repairs damage from its peers by itself. If they cannot replace its copy yet, `health` says so. Bring the others up, and replace no disk until it is healthy.

### Backup

With five coordinators, any two can be lost with their disks, and results can be computed again. A backup guards against losing more.

The copies need not be from one moment. Before it serves, a restored cluster drops every result whose large value or `Ref` is in none of them, so that its call runs again.
It also drops the ordinary results of every function that can call an `acceptFirstAnswer` function, since that answer may be among what was lost.
It does the same when a shard goes on without its results. Calls wait meanwhile, for about as long as it takes to read the stored `Ref`s and large values three times.
A client that was connected before gets an error that tells it to connect again.

## [replication.md](../docs/replication.md)

### Setting up

List an odd number of coordinators, in the same order on each, and give each the same `--shards` and the same release. Start them all the first time, because a majority of empty
folders could also be an old cluster that has lost disks. After that a majority is enough.

A coordinator that is started with no list is a cluster by itself. On an empty folder it first waits 2 seconds. If a larger cluster with the same credentials calls
it as a member, then or later, it stops with an error.

### Holders and witnesses

While a holder is down or behind, the witnesses log what it lacks, so each result is still synced on three disks. For one that is only slow, or set aside, one witness does. Once it lacks about 1 GB, they copy the whole shard, and
they drop that copy 30 seconds after it has caught up. A witness that wins an election hands over to a holder.

### Leaders

Group *n* is led by coordinator *n* whenever that one is sound. If a leader's process ends, there is an election at once. If it freezes or is cut off, there is one after 1.5 to 2 seconds.
A leader whose disk is slower than a majority's hands over. So does one to which, for 2 seconds, fewer hubs are linked than there are coordinators in a majority, provided that another member has enough.
So does one that no separate hub has reached for about 6 seconds, while such a hub reaches a majority of the members.

### Lost, old and damaged disks

A member is *in doubt* if any of these holds when it starts, and otherwise it is *intact*.

| Sign | How it knows |
| --- | --- |
| Its folder is empty, or a sync of its log has failed. | It sees that. |
| Its log has lost its end. | After each sync, and before it acknowledges anything, it records the log's end in the file `synced`. |
| Its folder is a copy. | The change time of its `anchor` file has moved. `chown` and `chmod` move it too. |
| Its folder or disk is from an earlier time. | Its *outside mark*, which counts its writes, is ahead of the folder or missing. |
| It has forgotten one of its own starts. | A peer knows of that start. |

Outside marks are small files in `~/.local/state/knotwork`, or in the folder that `KNOTWORK_MARKS` names. Keep that folder off the data disk and out of
backups, and in a container give it a volume of its own. A coordinator that loses its marks, or has a new address or `--dir`, is in doubt for one start.
The only coordinator of a cluster of one keeps none.

A member that starts takes no part until all the others have told it how far their logs go. After 2 seconds, an intact member makes
do with a majority, and one in doubt with a majority of the cluster that is intact. From then on it votes only for a log that is as
good as the best that it heard of.

- **A majority that is up may have to wait.** Two coordinators with empty disks need all three others, and a shard
  needs a holder that is not being rebuilt. Members that have heard of a
  better log than any of theirs need the coordinator that holds it, even if it comes back empty. The logs say whom a group is waiting
  for, and for the control group so do `knotwork health` and the errors that clients get.

### Damage

Every read checks its checksums. Each member also reads all its files, starting 5 seconds after its start and then once a day, at 10 MB a second or fast
enough to finish in 12 hours. After a restart it goes on from the file that it had reached.

A copy from a peer replaces nothing, and does not count as caught up, until every file has passed the store's own checksums. If one fails, the receiver
tells the sender, which checks that file at once, and turns to another peer. It also turns away from a peer that has lost the lead and been silent for 6 seconds.

A member that cannot read or write its files stops, and tries them again every 2 seconds. A full disk, a limit on open files, a wrong
owner or another release's format never discards anything. If a disk keeps failing reads, replace the coordinator. Only a checksum, a
missing file or a failed sync of the store proves a folder damaged, and then its peers decide:

| Its peers | The damaged folder |
| --- | --- |
| A majority of the cluster is up with all its data. | It becomes `GROUP.damaged`, which goes once the member has caught up. |
| All answer, and an intact holder has every entry that this member has. | The same happens. |
| All answer, a holder is intact, and this member cannot even start. | It becomes `GROUP.kept-TIME`, and stays until you remove it. The member starts empty. |
| Anything else | It stays in use, and `health` says so. The member gives no copies, leads only if no other can, and keeps asking. |

## [reruns.md](../docs/reruns.md)

### What an identity covers

Of those resources and libraries, a result depends only on the libraries that the function plainly calls, and on the resources, services and classes that the program had looked for on that worker, found or not.
So a new version in `pom.properties` or an unused driver runs nothing again. After more than twelve lookups in one folder, all of that folder counts.
Everything counts once the program lists a jar or a folder, reads a jar as a plain file, or loads native code. It always does for a function with `acceptFirstAnswer`, and for its callers.

A library can get at the classes whose objects or `.class` literals the function has, the types in their declarations,
the classes that your strings or resources name, and public plug-in classes. If it loads any other class of yours by name,
the call is refused, and the error says how to name that class. The annotations, constants and initializers of the classes around and inside those count too.

Workers check this. A call that enters a method which its identity does not cover is refused, and the error names the method and the remedy.
So is a call in which a library reads the members or annotations of a class that is not covered, or may have kept them from a call of another function. A thread or a task is checked for the function that started it, also in a parallel stream or a shared pool.
What one function leaves in a `@Cache` field for another is not checked, so have both fill it with the same code.
A function with `acceptFirstAnswer` has the same identity in every release, and so covers a little less. Give it exact parameter types.

To keep the most results, declare exact parameter types, and give a constant that you often change a class of its own.
A saved exception keeps the line numbers of the version that threw it. A `Ref` whose content is not of its declared type is refused
once that content's code runs.

### Static state

Pass the value as an argument, or mark a cache `@Cache`. `knotwork explain` lists the fields that each function names. Code that looks up fields by name counts as reading all those of the classes that it names.

A field that the function's own calls and declared types lead to counts even if this call does not read it. One that only reflection, a `ServiceLoader`, a library or a parameter of type `Object` could lead to
counts once the program has really run such code, and the call is then refused as it ends. If the call can reach a function with `acceptFirstAnswer`, or if the field changes during a `Cluster.map`, both kinds count.

Each top-level call carries a digest of those fields, and a worker compares it with its own before any saved result is served. A class that your process has not initialized is left alone.
The JDK's values count by their encoding, and other objects by all their fields, except for caches, loggers, locks and threads. A hash table counts by its entries and its size, and a lambda by its code and what it captured.
A memoized supplier of Guava, Vavr, Kotlin or Commons Lang that your process has filled counts by its value, so the worker fills its own.
So do the changeable values that a `Cluster` client has loaded into a `LoadingCache` of Guava or Caffeine, and the values that `main` under `run` loaded there before it changed a default or a property. In a client whose code sets a default or a property, every value counts.
The call is refused if a worker cannot load those entries, as in a cache with no loader of its own, or beyond a few hundred keys. So it is if Joda-Time has kept an earlier default zone.
What a listed library makes and keeps for itself, such as Jackson's serializers, cannot be compared. A client's call is refused if such a table holds an object whose fields your code assigns, or whose setters it calls.
A client must not change those objects by other ways, such as reflection or a collection that the library hands out, since its JVM cannot show that.
A constant that differs in every process, such as a start time, is refused too, and so is an object that cannot be read.

Under `knotwork run`, the digests are taken once, and every later write is seen as it happens. A `Cluster` client runs on your own JVM, so it takes them at each `call` and `submit`,
and in a `map` whenever your iterator or consumer has run. With a large static table, prefer one `map` over a list to many calls. A client also compares the static fields inside libraries, and finding them takes seconds
if the libraries are large. Each machine does that once for each lambda and each version of the program. It reads fields with `sun.misc.Unsafe`, so a program in a named module may be told to add `requires jdk.unsupported`.

### What is sent to the cluster

`knotwork run` sends the jar and the libraries in its manifest's `Class-Path`. `Cluster` sends the jars and folders on the class path, module path or `URLClassLoader` of the lambda's class.
Under `java Model.java` it also sends the source's classes, but no resources beside it. Workers run modules as a class path does, with the services that they declare.

Each jar or folder is uploaded once, by content. Knotwork's own classes are left out, also from a fat jar. From a
folder, so are hidden subfolders and those with a cluster's data or credentials. **Everything else in it is sent.**

| What stays behind | What to do |
| --- | --- |
| A class or resource that a child-first loader takes in place of its parent's | Remove one of the two. |
| Whatever a loader with its own `findClass` or `findResource` may have | Use plain jars and folders. |

A calling thread's context loader may lack the program, as the common pool's does under some build tools. A function that asks for the context loader, or finds a service, is then refused, unless a logger does so.
Give the thread the program's loader with `setContextClassLoader`. Under `run`, one such call makes this hold for the rest of the run.

If a build replaces a jar or a loaded class before a connection's first call, that call is refused. Start the program again.

A class path of `.`, on the command line or in a manifest, also holds your own files. From it go only the classes, `META-INF`, and the resources that the program or its libraries
look up by a literal name. A function that asks for any other file in it gets an error, so keep such resources in a folder of their own.

A bundle holds at most 1 GB before compression, and a file 128 MB. Custom class loaders are
refused, so start a Spring Boot jar with `knotwork run` and not `java -jar`. Classes and resources are found as under `java -jar`, also through the system loader and on the common pool,
with assertions on only if your process has a plain `-ea`. But a worker does not install your providers of charsets, time zones, file systems or URL protocols,
since the JDK keeps those for the whole process. A function that would need one is refused.

Clients and workers keep jars in `KNOTWORK_CACHE`, which is `~/.cache/knotwork` by default, and trim it to 2 GB beyond
what is in use. Each copy is checked against its digest before it is used, and fetched again if it is damaged or gone.
The folder may also hold the patched JDK, which is checked when a worker or `run` starts, and built again if need be. Do not delete `jdks` in it under a `run`. An edit costs time in proportion to its own jar, so name
libraries in `Class-Path` rather than packing them into one fat jar.

A worker keeps the programs of open runs loaded. It keeps others for 30 minutes, while their static fields and their
classes each fit in a sixth of its heap. It ends the threads of a program that it unloads, and replaces itself if too many
will not end.

## [security.md](../docs/security.md)

### Credentials

Each folder is complete, with `ca.pem`, `cert.pem` and `key.pem`, and only its owner can read it. Copy it privately, and
set `KNOTWORK_CREDENTIALS` to the copy. The variable may also name the folder above, and then the first of `node`, `worker` and `client` that is there is used.
A function can read whatever its worker's process can, so keep `node` off the workers' machines. A worker that is given it logs a warning.

### Users

Credentials from an earlier release know no users. With those, a run's user is its client's own word, and any client can cancel any run. The first `credentials --user` on such a folder adds `authority`, and adds its certificate to `node/ca.pem`.
Copy that file to each coordinator and hub, and restart them one at a time. If `authority` is lost, remove the second certificate from `node/ca.pem` and take the same steps for every user.

### What a refusal means

| The message has | Do this |
| --- | --- |
| `Only its owner or an operator`, `Only an operator` | Use that user's folder, or the node's. |
| `Use the same version of Knotwork` | The two builds have different messages. Upgrade the older one. |

A node logs the connections that it refused, in one line every 10 seconds at most.

### Limits on a port

A port holds at most 1,024 sockets that are not yet admitted, each for 20 seconds and 16 KB. A link closes if a client sends a frame over 4 MB, if a frame
fails its checksum or does not decode, if the peer stops reading, or after at most 4 seconds of silence. No other link is affected.
A worker's port admits only workers and nodes, and only to read content, which the reader checks against its digest.

## [sharing.md](../docs/sharing.md)

### Shares

- A run that has begun a call for which a run with a far larger share waits borrows that share, a few seconds at a time.

### Usage

CPU is the time that calls spent on slots, including any that they slept. A call that several users need is charged to the one whose run computed it.
Stored bytes are the results, code and `Ref`s that were written on that day, counted once however many coordinators keep them. Forgetting does not take them off.
The figures are about two seconds behind. They lack what a lost worker or a cancelled run did since its last report, and the content of the second before an election.

### An elastic pool

`slotsWanted` in `status --json`, and the metric `knotwork_slots_wanted`, say how many slots the open runs could keep busy now. They count the calls that are running or need only a slot, at any depth, and one for each submitted `main`.
A call that has not begun counts for as many as the maps beneath its neighbours have had items, down two levels. That makes it an estimate, which is too high where many of those items are the same call.
With no workers it is the number of top-level calls, and it grows once the first worker has looked inside them.

## sick-nodes.md

A node that is slow but never silent can cost more than a dead one. So the control leader compares each worker, hub and coordinator with its peers, and sets a sick one aside until it is well.
No answer depends on this. No group's membership changes, and every answer still waits for a majority's syncs.

### What counts as sick

| Reason | Evidence | Noticed after | Tried again after |
| --- | --- | --- | --- |
| `stopped` | Its process runs for under 30% as much of the time as its peers', as when a signal or a hypervisor keeps stopping it. Its own garbage collections do not count, and neither does a single pause. | 2 s | 3 s without it |
| `starved` | Of the CPU that it wants, it gets under 30% of the share that its peers get. Its child processes' time counts as its own, and so do idle cores, unless a quota keeps it from them. Only peers on other cores count, or in another control group, or with another nice value. | 2 s | 30 s |
| `network` | Four of its last 32 answers to a hub took over 100 ms, and four times as long as any on a usual link. Time that a busy or paused process or other data on the link can explain does not count. For a server, this must hold on most links. | 2 to 5 s | 30 s |
| `behind` | A coordinator's shards take over 200 ms to answer, and four times as long as the others. It also has under 70% of the time that its peers have, because of its host or its garbage collection. | 3 to 4 s | 30 s |
| `hung` | Three of a worker's calls have been in native methods with no CPU for 2 s, and for ten times as long as their functions take elsewhere. Or one has spent 8 s opening a file. It does not count if most other workers have hung calls too. | 3 s, or 9 s | 60 s |

At most a fifth of a role is set aside, or one node if that is more. A majority of each stripe stays at work, unless you drain it. The last coordinator, and the last worker with some JDK, stay at work.

### What happens to its work

A starved coordinator may be too slow to give up its leads, so a majority of its stripe can take them. They do so if it is silent to their hubs for 1.5 s, or if for about as long it answers in over 100 ms, four times as slowly as the others, while it uses under 30% of one core.
If it shares their cores, only 3 s of silence counts. Each rule strikes at most one coordinator of a stripe in 30 s.

### Seeing it

`health` is degraded while a node is sick. It names the node and the reason, and so do `status` and the page:

They also name a worker that gets no calls of an open run, because several failed there and succeeded elsewhere. The metrics give its reason as `barred`.

### Draining a node

A worker drains and exits, as on SIGTERM, and the command returns once it takes no more calls. A supervisor that always restarts it will bring it back.
A hub or a coordinator is set aside until it restarts or you undo that, and the command returns once it has no workers and leads nothing. The command needs a node's credentials.

### Calls that never end

A call may be slow because of its own arguments. `status` shows each worker's longest call, with its arguments once it has run for a second. A run can also set a limit:

### Limits

- A worker is not set aside if only something outside it is slow, such as its database, or if it waits on a socket that never answers.
- Workers still read large values through the hub of a coordinator that is set aside.
- A first copy counts as running while it or a callee of it is on one of the sick worker's slots. One that hangs there keeps back the second copy's failure until that worker is drained or the run is cancelled.
- Slow disks are judged by each group's leader, and not by this.

## stripes.md

Each stripe carries on without any two of its five machines. The cluster therefore survives the loss of any two machines, or of two whole
coordinators. If some stripe loses its majority, calls wait, and their clients are told why.

### Starting with stripes

A machine of a new cluster leads one shard for every four of its cores, and at least one. That number cannot change later, so give `--shards` if larger machines are to follow. A cluster has at most 128 stripes.

### Gaining stripes

On one machine, `knotwork up --dir D --stripes N` does all three. Any step may be interrupted and repeated. If an old shard loses data meanwhile, the new machines copy everything again. If most of a new stripe's machines come back in doubt, their logs ask you to empty their folders. If you skip the second, the cluster
waits for the whole copy. Runs stay open, forgetting may go on, and hubs, workers and clients need no restart. The pause is a few seconds, however large the store.

The old machines keep their copies of the keys that moved until those are forgotten. Until then, the copies
take disk, though `status` and `forget` do not count them as results. So gain stripes before the disks are nearly full.

A mistake in the layout never makes a saved result look absent. A folder that is started in the wrong stripe is refused and left as it is, machines whose settings differ refuse to link,
and a stripe that is missing or empty does not serve. That holds for the first stripe too, so a new cluster serves only once all its stripes are up. The logs say why.

## [submitting.md](../docs/submitting.md)

`submit` runs a jar's `main` on the cluster, so the run needs no terminal. `knotwork submit stress OPTIONS` does the same for the stress model.
Each submit is a new run, which `runs`, `attach`, `logs` and `cancel` take like any other.

### submit

The jar is uploaded with the libraries that its `Class-Path` names by relative paths. An argument names a file if it is the path of one that exists, as a whole or after its first `=`.

### Attempts

A worker runs `main` in a JVM of its own, in a folder under its `java.io.tmpdir`. The run is *waiting* while no worker can.

| If | Then |
| --- | --- |
| `main`'s JVM crashes or is killed by a signal, or its worker's disk cannot take what it prints (status 74) | Another attempt starts. That counts as four losses, and the last attempt's output is kept. |

An earlier attempt that thaws can make no call in the run, and its output is refused, so only one attempt's output is ever kept. A run's table of functions and its counts are those of its latest attempt. Inside `main`, the run's id is higher by the attempt's number, and commands take that too.

### Rights

Your key stays on your machine. `main` connects with its worker's certificate and a pass, which the cluster makes for each attempt. While that attempt lasts, the pass gives it your rights and your share, but never an operator's rights.
It is in the variable `KNOTWORK_PASS`, so it also covers a `Cluster` that `main` opens. Revoking a user cancels their submitted runs. Like a function, `main` is not confined on its machine.

## [values.md](../docs/values.md)

### Supported types

A library's lambdas are copied, but yours and the JDK's are refused, also in a field or as a comparator: use an enum, a record or a class. So are the JDK's other classes, such as `Random`, `Path`,
`Hashtable` and `IdentityHashMap`, and subclasses of its concrete classes, except a library's of `ArrayList`, `HashMap`, `HashSet` and their linked kin. The error names the parameter and the field, and says what to write.
`knotwork explain app.jar` lists every such declaration at once.

### How a copy behaves

A copy has the class, order and mutability of the original, and no constructor's effect is applied twice. An array, an object with a field that is not final or that leads to something mutable, or an
object without `equals` stays one object wherever it appears in a value. If it is in both the arguments and the result, the result holds the caller's own. A view stays
tied to what it views in the same way. A sub-list or a range that is passed alone carries only what it shows. A set or a map is refused if a key has changed so that it is out of place.

- An object of an ordinary class in a static field, and every array, mutable object or object without `equals` that such a field leads to. A marker such as `new Object()` is one too. The way may go through up to eight of your lazy getters, which the receiver then calls.
- The fields are those that a function reads, your enums' constants, a library's static final fields in the package of the object's class or of a supertype, those that the library's class around the object reads, and a library's singleton.

Knotwork initializes the class of a field that is declared as the object's class or a supertype. A constant's content is in the key, with any field that could not be copied and any lazy field that `main` has filled. If the receiver's has other content, the call is refused,
except that an array, a collection or a part of a constant then arrives as a copy. One that holds a memoized supplier or a library's cache counts by the code of its initializer, and is refused once `main` has changed it. A `Cluster` client's is refused if a supplier that it has filled gives another value on the worker. An object that only its place in a static hash table tells from others like it is refused.
So is a class with no `equals` that hands out its instances from a static map, unless they are constants.

An object that **keeps a hash code** is checked on arrival, and so is a library's hash table. It is refused if the copy's parts hash otherwise, as objects with no `hashCode` do, and as enums do
between a `Cluster` client and a worker. An object that holds the identity hash code of one of its parts is refused, whichever code gave it that number. So is one that another class gives a number made from the hash code of such a part's type. The JDK's tables and Guava's immutable collections are filled again, so they are not affected.

A function's own code may not take an **identity hash code**, or that of a record or a collection which is made from one, since each copy of the object has another. It may in a `hashCode` or a `toString`, and in the constructor of a class that has a `hashCode`. There, in a library, and for an enum that a `Cluster` client has hashed too, the number is an unchecked input: do not compare it with one from another call.

finmath's differentiable variables are refused, because a counter of their JVM numbers them. Take a gradient in the function that makes its variables.

| Case | What happens |
| --- | --- |
| `==` on an argument of a function with `acceptFirstAnswer` | It is kept as for any function. An answer that an earlier release saved stands for a constant that it copied, and for a like object. |
| `Set.of`, `Map.of` | Under `run` and on workers, a copy has its original's order. That order is part of the call if the keys hash by identity or alike, and for a set of two, unless those are numbers, strings, dates, enums or shallow records of those. Java leaves the order unspecified and draws it at each start, so one saved result serves all the orders of `Cluster` clients, and so does a first answer. Use a list or a linked collection where those must agree with you on an order. |
| A parallel stream over a sorted set or map, or over a map's values that were passed alone | It is cut as the original is. So the order of filling is in the key, in any program that has a parallel stream or uses a large library. Its first such use runs again each function that returns an object. |

Copying some types needs `sun.misc.Unsafe`. A `Cluster` client's JVM then prints one warning, which `--sun-misc-unsafe-memory-access=allow` turns off.

### Caches inside objects

Every field is copied and is in the key, transient or not, unless it is one of these caches, which a function may fill:

- A private field that only one getter uses, which has no parameters and fills it when it is null or zero. The getter is run again on a copy of the object, and the
  field is a cache only if that gives the same value. Once it is filled, it is left out of the key and the copy only if it holds a hash code, or if both it and the object are immutable.
- In a library only: a view that holds nothing but its owner, a soft or weak reference that is filled on demand, and a thread-local with no value.

A library's `writeReplace` and `readResolve` are used only where they give back the very same object, and for Guava's immutable collections, Strata's values and Joda's immutable beans. `readObject` is not run.

A function may fill a library's empty field with what the one method that fills it would give. Such a field is always copied. A Guava `Cache` can be passed only while it is empty.

A function fills a lazy field only in its own copy. So once an object has been passed, with that field empty, to a function that can call the getter, it may not change in a way that gives the field another value, even after it has been returned. Every function counts as able to call `toString` and `hashCode`. The getter, or the next call that is passed the object, then throws.
Nor may a function return a mutable part of what it has filled. Calling the getter before you pass the object avoids both errors.
The first rule also covers a constant, static state that the getter reads, and a library's field that several methods use, until one of those empties it.

A `Cluster` client's code runs unchanged, so its own use of a getter cannot be checked. If that code can call the getter outside the lambdas that it sends, the field must be filled before a function gets an object that can change. The JDK counts as calling `hashCode`, `toString` and its other methods that you override, and a large library that the client uses as calling its own getters and your public `get` and `is` methods. A private array of numbers that is only ever cloned in and out cannot change, and neither can an unmodifiable view that a constructor makes of a new collection. A library's cached hash code is not watched, so do not change such an object once a function has hashed it.

A function may change a library's private field that each method assigns before using it, as long as the program never calls its getter. An error for a changed argument names every field in question.

### Large values

A `Ref`'s content is stored when the `Ref` is first passed. A worker fetches it at the first `get()`, and shares it between its calls. `equals` compares
contents, but `hashCode` and `toString` are constants, so a `Ref` makes a poor key for a hash table. You need no `Ref` for an immutable argument of 64 KB or more, or for such a field of an ordinary object, since it is passed in the same way by itself. Records of primitives, strings and unmodifiable copies such as `List.copyOf` count as immutable.

Nor do you need one for an array, a list or a map of about 64 KB or more that can change, whether it is an argument or lies in a few small holders. It is stored and fetched once. The caller compares it with a snapshot at each call, so a change between calls is seen, and each function gets a copy of its own. Both take time in proportion to its size, so a `Ref` is still quicker for many megabytes. This covers arrays, the usual collections and their read-only wrappers, records, and objects without caches or lazy fields. Other values are encoded for each call, as are those that hold a `Ref`, a view such as `Arrays.asList`, or an array from a static field that a function reads.

Content that is immutable but for a lazy field is shared only if the getter stores the finished value once and returns it. Otherwise each call decodes its own copy.

Equal arguments make one call, whichever of their records and strings are one object. Earlier releases gave each such sharing in over 256 KB a first answer of its own. So on a cluster that holds their results, a program that has first answers can tell those values apart, and they may be two calls, as two orders of a `HashMap` are.

A mutable object stays one if it is in several of a value's `Ref`s, or in one and beside it, and two `Ref`s with like mutable contents stay two. A result that holds an argument's `Ref` holds the caller's own, and a new `Ref` in a result holds the caller's own objects from the other arguments.
Whoever opens or passes on a `Ref` that arrived sharing objects with a larger one fetches that one too.

### Exceptions

A caller gets the exception's class, message, causes, suppressed exceptions and own fields. As in a result, a field that holds an argument's object holds the caller's own, and an exception that is a constant arrives as the receiver's own. A long trace keeps 48 frames at each end.

A field of an unsupported type is left behind, and code that reads it, directly or by `Field.get`, gets a `KnotworkException` that names it. A `Cluster` client gets that error at once, with the exception as its cause. So does a program that could read the field by a handle or by serialization.
A field that the message needs is serialized if it can be. If it cannot, or if it belongs to a class of the JDK, the error takes the exception's place.
