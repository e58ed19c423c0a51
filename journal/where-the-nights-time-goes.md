# Where the night's time goes

## The question

The night has run once at full size, [alone and on 620 cores of servers](the-whole-night.md). The target is 400 cores, beside 60 analysts.
On those, how long does it take, what do the machines do meanwhile, and what do idle slots wait for? One machine cannot say, since its cores fill before any server does, and its frames are fat.
The smallest cluster that answers it is the target's own: 100 workers of 8 cores, 40 hubs of 4, and 16 stripes of five 3-core coordinators, whose disks just hold a night.
