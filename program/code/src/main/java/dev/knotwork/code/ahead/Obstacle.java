package dev.knotwork.code.ahead;

/** Why a call cannot be started early. */
enum Obstacle {
    ARGUMENTS("their arguments depend on an earlier result, or on an input that cannot be read twice"),
    CONDITION("whether they are made depends on an earlier result, or on an input that cannot be read twice"),
    LONG("the code between them does too much work"),

    OUTSIDE("they can reach a function with acceptFirstAnswer, which could read what has yet to be written"),
    LOCK("they are made under a lock, or inside a method such as computeIfAbsent");

    final String reason;

    Obstacle(String reason) {
        this.reason = reason;
    }
}
