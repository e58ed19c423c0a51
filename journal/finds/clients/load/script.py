"""Prints lines as Load.java does."""
import random, sys, threading, time, knotwork


def now(): return int(time.time() * 1000)


def quotes():
    keys = range(now() // 200, now() // 200 + 20)
    sys.stdout.write("".join(f"first quote{key} {value}\n" for key, value in zip(keys, model.map("Load.quote", keys))))
    return True


def sums():
    n = random.randrange(1 << 30) * 1000
    keys = range(n, n + 200)
    parts = zip(keys, model.map("Load.leaf", keys), model.map("Load.leaf", [key // 10 for key in keys]))
    return model.map("Load.sum", keys) == [a + b + (0 if key % 997 else key) for key, a, b in parts]


def throwing():
    n = random.randrange(1 << 30) * 1000
    try:
        model.map("Load.picky", range(n + 600, n + 1000))
    except knotwork.CallError as error:
        return (error.index, error.message) == (100, f"not {n + 700}")


def repeat(request):
    while now() < int(sys.argv[2]):
        began = now()
        try:
            outcome = "ok" if request() else "WRONG"
        except Exception as error:
            outcome = "error " + repr(error)
        sys.stdout.write(f"{request.__name__} {began} {now()} {outcome}\n")
        time.sleep(0.3)


with knotwork.Program(sys.argv[1]) as model:
    threads = [threading.Thread(target=repeat, args=[each]) for each in (quotes, sums, throwing)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
