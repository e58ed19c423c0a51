package dev.knotwork.worker.core;

/** Attempts for the tests of other packages. */
public final class Attempts {
    private Attempts() {}

    public static Attempt ofTask() {
        return new TestWorker().parent();
    }

    public static Grants ofRows(int count) {
        TestWorker worker = new TestWorker();
        Rows rows = new AskedRows(worker.run);
        Grants grants = new Grants(worker.run, 0);
        for (int i = 0; i < count; i++) {
            grants.add(rows, rows.append(i, worker, TestWorker.key(i), new byte[0], 0));
        }
        return grants;
    }
}
