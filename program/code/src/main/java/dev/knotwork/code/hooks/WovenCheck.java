package dev.knotwork.code.hooks;

/** Marks a class whose static methods woven code calls only to check something. They write to nothing of a program's. */
public interface WovenCheck {}
