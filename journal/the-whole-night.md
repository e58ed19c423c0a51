# The whole night at COST 10

## The question

[A fifth of a night](what-limits-short-calls.md) ran at 23 million results a second once it was under way. Does that hold for all 4.1 billion calls, through every merge and with full stores? Nothing smaller than 800 workers' cores and a terabyte of disks can say.
The same cluster then runs the programs that nobody has tuned on.
