"""As Main.java."""
import sys, threading, time, knotwork


def slowly(first):
    for n in range(first, first + 80):
        time.sleep(0.15)
        yield n


def probe(name, right):
    try:
        sys.stdout.write(f"{name} {str(right()).lower()}\n")
    except Exception as error:
        sys.stdout.write(f"{name} {error!r}\n")


with knotwork.Program(sys.argv[1]) as model:
    model.call("Main.slow", 0, 0)
    threads = [threading.Thread(target=probe, args=each) for each in {
        "call": lambda: model.call("Main.large", 3, 12_000)[0] == 3,
        "doors": lambda: model.map("Main.door", range(700, 780)) == list(range(700, 780)),
        "doors-of-generator": lambda: model.map("Main.door", slowly(800)) == list(range(800, 880)),
        "large": lambda: model.map("Main.first", ([n, *range(40_000)] for n in slowly(900))) == list(range(900, 980)),
    }.items()]
    [thread.start() for thread in threads]
    print("begun true")
    [thread.join() for thread in threads]
