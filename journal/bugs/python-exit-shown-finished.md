# A Python script that calls `sys.exit(1)` is shown as finished

**Found by** our own journal, as what was left of [8.1](8.1-run-state-guessed.md).

**How it showed.** A script that did not use `with` ended with status 1, and its run was finished.

**Cause.** The module says goodbye in a handler of `atexit`. Python keeps any other uncaught exception in `sys.last_value`, but has dropped a `SystemExit` by then.

**The fix that we undid.** Commit 08fe9335 wrapped `sys.exit`, `exit` and `quit`. A call alone proves nothing, since the script may catch the exception. So the wrapper left an object in its frame, which the traceback kept.
The exit was taken for uncaught if that object was dropped while the main thread ran no code.

**Why it was undone.** An independent tester (a model) showed that it was worse than the bug, which only mislabels a run. After `import knotwork`, `pickle.dumps(sys.exit)` failed, so a sound script could break.
The guess was also wrong both ways. An exit in a thread pool's task, or one that was kept and raised again, was still shown as finished. A caught `sys.exit(2)` and then `raise SystemExit(0)` was shown as failed.
Commit c4c9d103 moved the object onto the exception, but still replaced the three functions, so that went too.

**What we turned down.** The main module's last instruction shows that it exited, but not with what status, and `sys.exit(main())` mostly succeeds. A trace function would slow the whole script.

**The fix.** We had also turned down the C library's `on_exit`, because it gets the status only after the interpreter has gone, when nothing can wait for the goodbye to be confirmed. That reason was wrong. Python's goodbye only sets a field in the
`knotwork call` process, which outlives the script and says the real goodbye when its input ends. No Python code can run that late, but none is needed: `on_exit` calls `f(status, argument)`, which is the signature of `fputc`.
So the `atexit` handler opens a C stream on the pipe, leaves `exit ` in its buffer, and registers `fputc` with it. The C library adds the true status and flushes. Nothing of Python's is replaced, and nothing is guessed.

**Tests.** Two rows of `RunStatesTest.pythonSaysHowItsRunEnded` exit with 1 and with 10, which is a line feed. Another pickles `sys.exit`.

**What is left.** Only glibc has `on_exit`. With another C library, a script must still use `with` for its exit status to count.
