import os, sys, knotwork

currencies = {"USD", "EUR", "GBP", "JPY", "CHF", "CAD"}
with knotwork.Program(sys.argv[1]) as model:
    print(model.call("Main.sumOfFixings", sys.argv[2], sorted(currencies) if os.environ.get("CONTROL") else currencies))
