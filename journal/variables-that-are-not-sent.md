# Environment variables whose values are not sent

**Problem.** A variable's value may be a secret, so it stays in its user's process. Code that asks for one by name can be refused if the worker's differs. But a process reads what it likes, as `psql` reads `PGHOST`, and so does code that lists them all. Both silently got the worker's. [The bug's entry](bugs/unnamed-variable-is-the-workers.md) has the cases.

| Option | Verdict |
| --- | --- |
| Send the values | The only way to plain Java's answer. It would store passwords on the cluster, and [no list of secret names has been right](bugs/submit-leaks-a-password.md). |
| Give a process none of the worker's variables | It still lacks the caller's, so the answer is as wrong. |
| Give it a marked value, and look for the mark in its output | A comparison such as `MARKET == "stressed"` leaves no trace. |
| Take the variables of the login shell for noise | `export PGHOST` in a profile is no noise. |
| Refuse every process while any variable differs | It is right, but refuses `gzip`, and the `uname` that some libraries run as they start. |
| **Refuse unless the process cannot read such a variable** | Chosen |

**Which variables differ.** A program with a first answer now sends a digest of each, as `submit` did. Other programs send none, since each new value would load the program again on the workers.

**What a process can read** (`ProcessReach`). An executable that calls neither `exec`, `system`, `popen` nor `dlopen`, and does not use `environ`, can read only a variable whose name it has. The same must hold for its libraries. A shell command is judged by each of its commands. Anything else, such as Python or `env`, may read all.
On Debian that clears `cat`, `gzip`, `grep`, `tee`, `date` and `uname`. It clears `ls`, `cp` and `mkdir` only because libselinux is exempt by name. `sed`, `sort`, `awk` and `curl` are not cleared.
It is evidence and no proof: an executable could put a name together from parts, or take its variables from `main`'s third parameter.

**The way out** is in the program's hands. `ProcessBuilder.environment()` gives a view that has the caller's names, so `put`, `remove` and `clear` mean what they do in plain Java. A process that inherits no such name always starts.

**A list of all variables** has the caller's names too, and only a look at such a value is refused. An earlier attempt had given up here, since Spring and Typesafe Config list them at each start.

**Cost.** Sound programs are refused too. On a real cluster most shells have some variable that the workers lack, so a first answer that runs Python needs `environment().clear()`. A submitted `main` that runs it, or copies all variables as recent Spring Boot may, needs the `env -u` that the error prints. We judged that better than a wrong answer that is kept for good. No Spring program was tried.
An executable is searched once on each worker, with one run of `ldd`, and only if a variable differs.

**What is left.** If a name suggests a secret and the authors' code does not have it, no digest is sent. When both sides have such a variable, a process or a library gets the worker's. A digest would let anybody who reads the store test guesses at a password, and to refuse would leave no way to give a library the worker's credentials.

**Undone for a submitted `main`.** A tester, which was a model, found that Log4j and Typesafe Config copy all variables as they start, and that JNA runs `ldconfig`. Each such run failed. So there a listing, and a process that names no variable, get the worker's again. First answers keep the refusal. To apply it to the authors' own code alone has not been tried.
