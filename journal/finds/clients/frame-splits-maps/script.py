import os, sys, knotwork

blank = "other" if os.environ.get("CONTROL") else None
portfolios = [[{"sector": "energy", "value": 100.0}], [{"sector": "energy", "value": 900.0}, {"sector": blank, "value": 5.0}]]
with knotwork.Program(sys.argv[1]) as model:
    try:
        print(model.frame("Main.bySector", portfolios)["energy"].sum())
    except (knotwork.KnotworkError, TypeError, ValueError):
        print("refused")
