# Trying to break the second redesigns

A tester (a model) who wrote none of the changes since f2129ad9 looked in them for lost data and wrong answers. Programs ran on local clusters of one to three coordinators, on four cores, and were compared with plain `java`. No node was killed under load.

## What broke

| Change | Bug |
| --- | --- |
| Results depend on lookups | [A resource that moved to another jar kept its results](bugs/lookup-forgets-its-jar.md). |
| Submitted runs | [A file that was written again was not fetched, and inputs lost their times](bugs/fetch-lacks-rewritten-file.md). |
| Submitted runs | [A full disk cut the output of a run that then finished](bugs/submitted-output-cut-by-full-disk.md). |

The first was seen on a cluster before and after its fix. The others came from reading, and their tests were run only with the fixes.

One difference is left. Given a jar with an entry named `./x.txt`, a worker's loader finds it under that name, and plain Java's does not.

## What was run, and held

| Target | Attack |
| --- | --- |
| Lookups | 36 pairs of programs with one edit each, of which five differed. They used relative URLs, an XSLT include, the system loader, modules, zip file systems, a resource bundle, a pool's thread, manifests, multi-release jars, 400 missed folders, one callee in 3,000, a saved exception, plug-ins and services. Six pairs have results only from after the fix. |
| Flat codecs | 3,000 records with nulls, lone surrogates, strings around the limit and a constructor that changes its field, and 2,000 payloads of NaN |
| Looking ahead | Repeated calls whose arrays the caller changes, equal arguments that come back by identity, a large argument that changes between passes, and repeated exceptions, in `main` and in a function. The reuse of an encoding between passes was not in that build. |
| One `map` engine | Lists of 150,000 with a mutable or large item among spans, results that are the captured array, first answers, a late exception, a file made by the consumer, and ranges at both ends of `int`. A change to the list or to what was captured gave an error. |
| `submit` | 20,000 files, sizes around a chunk and a part, odd names, bytes that are no text, a shutdown hook and a late thread. All came back the same after two `forget --older-than 0s` and a restart. |

A map of 150,000 in which four results were a captured array of 20 kB took 31 s on a busy machine, against 0.6 s with a small array. The answer was right, and the cause was not sought.

## What was only read

| Target | Why no attack followed |
| --- | --- |
| Kept layouts | The keys cover the libraries, the JDK and the build, and each entry has a checksum. A library that refers to the program's classes is kept by program. |
| The hub's ring | The whole key is compared, and a position shows whether it has been overwritten. A shard is chosen by the same 16 bits that the index keeps. |
| Trunks and paced grants | Each lane keeps its order, and every answer names its key. |
| One witness stands in | A commit still needs three synced logs, and a witness gets a bare header only for what every holder has. |
| The census and outputs | The epoch is written after the state that it counted, and a hub that missed one drops its queries. |
| Users | Revocations and audit lines are in the snapshot, and `fetch`, `delete` and `cancel` check the owner. |

## What was not finished

Clusters of the real ca269c89 and 17e28782 each saved 1,502 first answers, and the new build started on their folders. The runs that were to compare those answers went one call at a time on overloaded cores, and were stopped after about 50 s with no result. So **that check is open**.
The program did not compile against 36bc172, so only an empty folder of that release was opened. An audit line and a weight then outlasted a restart.

The comparison was finished later, at 0a45c645. On both folders the program printed just what its release had, so all 1,502 first answers were found. A folder of 36bc172 with data was still not tried.
