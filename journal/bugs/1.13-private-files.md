# 1.13: saved results were readable by other users, and `-cp .` uploaded private files

These are two causes. **Found by** an independent tester (a model) at ca269c89, and by reading our own manual (item C29).

## Data folders

A coordinator made its folders with the default mask, so any user of the machine could read every result. It now makes its folder its owner's alone, and closes an existing one when it starts.

## A class path of `.`

**How it showed.** A client started with `-cp .` in a home folder sent every file in it to the coordinators' disks and the workers, because any of them might be a resource.

**Cause.** A folder on the class path was taken for a build's output. The working folder often is not.

**Fix.** From the working folder, the client sends the classes that can be loaded from it, and only the other files that the program's code names (`WorkingFolder`, `ResourceNames`).
That search is a guess, so it must not decide an answer. The names of the files that stayed behind go along, and a function that asks for one gets an error with the remedy, never a null.

**Test.** `WorkingFolderTest`.

**Cost.** A program that runs with `-cp .` and computes a resource's name must move its resources to a folder or a jar of their own.
