# 1.10: any analyst could drop everybody's results

**Found by** reading our own manual (item C2), and shown by an independent tester (a model) at ca269c89.

**How it showed.** `knotwork drop` worked with a client's credentials, and made every user compute the function again, first answers included.

**Cause.** `drop` was a query, like `status`, and hubs pass on any client's queries. `forget` and `retain` had always gone to the coordinators' operator service, which checks the certificate.

**Fix.** `drop` is an order to that service too, and the query is gone. The queries that are left read, or end the asker's own kind of work.

**Test.** `OperationsTest.onlyAnOperatorDiscardsResults`.

**Cost.** Scripts that run `drop` need a node's credentials.
