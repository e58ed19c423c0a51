package dev.knotwork.code.inputs;

/** The kinds of use of the outside, each with why a function is refused it and what to do instead. */
public enum Use {
    /** A read of a file or a folder, or a question about one. */
    FILE_READ(
            "A saved result would not follow a change there.", "Do it in main, and pass what you find as an argument"),
    FILE_CHANGE("A call may run twice, or not at all if its result is saved.", "Return the data, and write it in main"),
    /** A use of a file or a folder that the JDK has named for the asker. */
    TEMPORARY_FILE("An ordinary function has no files.", "Keep the data in memory"),
    NETWORK(FILE_READ.cause, FILE_READ.remedy),
    PROCESS(FILE_READ.cause, FILE_READ.remedy),
    NATIVE_CODE("Knotwork cannot see what that reads or changes.", "Call it in main"),
    /** A read of standard input, a pipe or a device. */
    PIPE(
            "A call may run twice, on any worker, and each run would get only a part.",
            "Read it in main, and pass it as an argument"),
    /** Whatever else tells of one machine or JVM, such as a thread's name, a process id or free memory. */
    MACHINE("A worker's is not your process's.", "Read it in main, and pass it as an argument"),
    CLOCK(
            "A saved result would not follow the clock. A duration may go only to a log, with no branch, from the method that measures it.",
            "Read the time in main, and pass it as an argument"),
    CHANCE("Equal calls share one result, so they would share one draw.", "Pass a seed as an argument");

    final String cause;
    final String remedy;

    Use(String cause, String remedy) {
        this.cause = cause;
        this.remedy = remedy;
    }
}
