# A worker that scatters has a head start

## The problem

`BalanceTest` asks that the simulator's `late` use 80% of the slots' time, on one seed. A new message changed that seed's history, and it used 76%. Over 96 seeds, f31b5cb3 had a median of 82% and the same worst case, so the test had passed by luck.

In `late`, each of 320 items makes a quick call and then works for 100 ms. The root's worker parks 40 of them before it notices, and scatters the rest by hash. It then gets an even share back, and starts that too, since its steps so far took 10 µs.
A parent that has begun cannot move, so it ends with 110 where the others have 70.

## Options

| Option | `late` |
| --- | --- |
| Nothing | Median 86%, and 76% at worst |
| Hold its own share for six round trips | No gain. No long step has ended by then, so the window is as wide as before. |
| A scatter that weighs its sender less | Not built. Equal calls must meet at one owner, whoever sends them. |
| Leave as many tasks unstarted as it had calls, while any step is ready | Median 98%, and 77% at worst of 48 seeds |
| **The same, counting only parked parents** (`HeadStart`) | Median 98%, and 82% at worst |

Thieves take what is left unstarted. Some seeds pass 100%, which we put down to reserve slots, since those cost the simulator no core. So the gain on real cores will be smaller, and it has not been timed there.
`gate`, `wavefront`, `lopsided`, `spine` and `rounds` moved by at most two points.
