# A client that had used a well-known library was refused a call that uses it

**Found by** a tester (a model). The fix of [6.3](6.3-client-static-summary.md) caused it.

**How it showed.** Protocol Buffers was refused for `UnsafeUtil.BYTE_ARRAY_BASE_OFFSET`, and ICU for `ICUResourceBundleReader.emptyByteBuffer`. So were ojAlgo, FreeMarker and Netty.

**Cause.** These libraries were listed by what the barrier saw them write, and not by what differs between two processes. Workers have compact object headers, and the rule for offsets saw only an initializer that asks `Unsafe` itself.

**Fix.** That rule follows helpers that return a number, and [a heap buffer's address](client-field-updater-refused.md) is left out. That cured the first two. The others were run in a client until no field was refused:
ojAlgo's description of the machine and its pool, FreeMarker's default access policy, and four of Netty's numbers and settings for memory are not compared.

**What failed.** Helpers within one outermost class were enough for Protocol Buffers and not for Netty. Listing FreeMarker's field was not enough, since another leads to the same object, so its class is listed. Why that object differs was not traced.

**Test.** `KeptValuesIT.aLibraryMayAskAHelperHowItsJvmLaysOutArrays` printed `Bytes.BASE` without the fix. The real libraries were checked with the tester's scripts, and have no test.

**Cost.** A client's limit on ojAlgo's threads does not reach workers, and is no error. Each library was tried with one call, so another part of it may still be refused, and Spring's expressions were not tried.
