# Where a pass of looking ahead ends

## Rounds

`Calibration` in `verify/bench/kinds` has 200 rounds in `main`. Each makes 3,000 independent calls of 0.8 ms, and then three that need each other's results. On 32 cores a round took 5 s, for 84 ms of work. The client used a whole core.

A pass found the round's calls, and went on into the later rounds, whose calls all need this round's results. It stopped after four windows of those, and counted as cut short.
So the thread made another when it was half way, with twice the window, and so on: a dozen passes a round, each over as many as 262,144 calls that could not start. None of that counted as waste, since a call that cannot start reset the count of steps.

Such calls cannot simply end a pass. In a loop over models, each with a fit of its own, the next model's first call lies beyond thousands of them.

- A function remembers the longest row of such calls that a startable one has followed. A pass goes past twice that and 64, and further only while it has rations.
- Steps count as waste from the last call that could start.
- A pass that ends in such a row is not cut short, so none follows until a call is unforeseen.

At first the time that a thread earns by waiting alone counted as rations. It is earned again at every call, so a long loop of first answers in `main` spent seconds on each, as it had before these changes.
It printed no round in 28 s, and prints seven now that only real rations count.

The three were not timed apart. The program now ends, in 41.9 s for 16.8 s of work, or 40%, in one run on a new cluster. With a single call in each round it takes 12.3 s, so a hop from `main` is about 13 ms on a new cluster.
With that for the three narrow steps the bound is 24 s, and the share 57%. Once the JVMs were warm a round took 150 ms: 88 of work, at most 39 of narrow steps, and the rest for filling and draining. **The goal of 80% is missed,** and the hop is the largest part of the miss.

## Work after the last call

A pass interpreted a body to its end, and called numeric helpers for real. So `f(a) + f(b) + heavy(i, j)` did its heavy part twice. A pass now ends once the rest of the stack can reach no call (`Remainders`).
We found this by reading, and did not time it. Only methods that compute with numbers, only read, or print are known to make no call.

## Runs of fruitless passes

After 16 fruitless passes in a row, a function that has spent its rations gets none for up to 10 s. Late in a lattice most passes find only saved neighbours, so this could stop those that matter.
Each pass that starts a call now pays for four that do not. We made this change for an idle end that turned out to have [another cause](unfolding-lattices.md), and have only a unit test to show its effect.

## Looking for more in a tree

`Netting` is one root with a lopsided tree of plain calls. Its servers spend about 40 µs on a call, which is many times what the stress model's do. We guessed that a worker never has enough in hand to batch,
since threads look ahead only for what hides the round trips. The commit "Look ahead for enough work to send it in batches" had them look for a quarter of the window. It saved nothing, and the next commit takes it back.

| Single runs on 32 cores | Share of the bound | Slots' CPU-seconds, and the work | Compilers | Schedulers | Other server threads |
| --- | --- | --- | --- | --- | --- |
| `Netting:1000000`, two runs without it | 63%, 62% | 745 and 750, 675 | 73, 72 | 32, 34 | 78, 96 |
| With it, on a busier host | 57% | 757, 672 | 79 | 36 | 108 |
| With it, 400,000 leaves of 1.5 ms | 71% | 855, 810 | 70 | 24 | 69 |

After its first ten seconds this program leaves few cores idle. The client's start and the compilers of eleven new JVMs take about 4.5 s of the machine, which alone holds a run of 35 s to 87%.
