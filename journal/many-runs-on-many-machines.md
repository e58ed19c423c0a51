# Three and ten runs at once, on separate machines

## The question

Three users who reran the model at once brought a cluster of 16 workers down, at 6d27e7b0. Three tries on one machine did not show that, so only separate machines can say whether the new bounds have ended it.
Do three and ten runs at once now end with right digests, beside 60 analysts, one slow coordinator and one killed worker? And how soon is the cluster idle after they are cancelled?

The cluster has the shape that first showed the collapse: two stripes of five 4-core coordinators, four hubs of 4 cores, 16 workers of 8 cores, and two machines for the clients.
