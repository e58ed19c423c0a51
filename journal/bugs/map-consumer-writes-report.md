# A map fails if its consumer makes a file in the working folder

**Found by** a tester, which was a model.

**How it showed.** A client has `.` on its class path. The consumer of `Cluster.map` or `mapRange` makes `report.csv` there. The function reads no resource and uses no library. The map fails after one line with "Your process changed something during the map that its calls depend on", which names no file. It passes at 1825d213.

**Cause.** Since 07346cb7, `EditedResources.watch` also watches `.` for new names. `Bundle.isCurrent` turns false, `Caller.map` ships another bundle, and `MapCalls.require` takes that for a change, whether or not the lambda can read resources.

**Fix.** A bundle that differs only in the names it refuses is the same program. If the lambda cannot read resources, the calls that are under way stand. Otherwise each is made again in its turn with the new bundle, as one is whose static state has yet to be compared. So only a call that asks for the new file fails, and its error names the file.

**Test.** `WorkingFolderOutputTest.aMapsConsumerMayWriteReports`.
