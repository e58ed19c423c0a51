import io, os, sys, knotwork, pandas

sheet = io.StringIO("id,collateral,exposure\nT1,,700.0\nT2,cash,50.0\n")
trades = pandas.read_csv(sheet, dtype={"collateral": object} if os.environ.get("CONTROL") else None)
with knotwork.Program(sys.argv[1]) as model:
    for function in "Main.unsecuredOfMap", "Main.unsecuredOfRecord":
        try:
            print(sum(model.map(function, trades)))
        except knotwork.KnotworkError:
            print("refused")
