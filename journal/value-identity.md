# What goes into a value's bytes

A key that misses something a function can observe gives a wrong answer. One that holds too much only shares less. Each
choice below was settled by that rule and checked by `RoundTripTest`, whose observer shares no code with the encoder.
None was settled by timing.

**Hash tables.** Copying entries into a default `HashMap` changes their order whenever the original had another
capacity. Always returning a linked map keeps the order but not what happens after a `put`. The table's size is
private, and a client JVM opens nothing, but a spliterator halves the bucket range, so counting its splits gives the
size. Refilled in order at that size, the copy has the same chains. `merge` and `computeIfAbsent` check the limit before
they add, so `groupingBy` can leave 13 entries in 16 buckets, which `put` cannot; those tables are refilled backwards
with `computeIfAbsent`. Identity hashes and tree buckets cannot be reproduced, so the order is checked and a linked
subclass stands in.

The load factor was at first taken to be the default, which gave later entries another order. It is now read by posing
as a serial stream, the one way that needs no `Unsafe`. [views.md](views.md) and [natural-types.md](natural-types.md) continue this entry.

**Aliasing.** The design says that identity plays no part, and also that results behave as they would locally. These
conflict for an array held twice. Behaviour won: mutable objects are remembered, immutable ones are not. That alone lets
80 levels of `Node(x, x)` unfold into 2^80 nodes. Merging equal subtrees would keep keys free of identity, at the price
of a table lookup by content for every record. Instead, immutable objects are remembered by identity once an encoding
passes 256 KB. Small keys stay canonical, and two large equal graphs that share differently merely run twice.

**Record constructors.** The canonical constructor is the only supported way to make a record, and running it again can
divide a rate by 100 twice. Comparing fields afterwards catches that, but not a constructor that rewrites an array in
place. Refusing such records would be safe and would break working programs. So the constructor is used when its
bytecode only assigns, or when the components are immutable and come out unchanged. Otherwise the fields are set through
`sun.misc.Unsafe`, at the offsets of a plain class with the same fields, and read back. The cost is a warning in a
client JVM. When a JDK removes those methods, such records get an explicit error; a raw constructor woven in at load
time would then still serve workers.

**Depth.** An explicit stack would turn every form into a state machine. Moving to a new thread at a fixed depth would
start one thread for each element of a list that sits at that depth. A walk that passes 100 levels starts again, once,
on a thread with a 512 MB stack, of which only the used part takes memory.

**The chain of calls** is kept as frames of the stack trace. A suppressed marker or a longer message would also print,
but a parent that catches the exception could see either, and return something that plain Java would not.
