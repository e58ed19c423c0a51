package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.values.Key;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The code that is plainly a function's: the methods that it names, their overrides in the classes that it makes, and the
 * statements that fill the static fields which it reads. An edit to that is an edit to the function. The rest of its
 * {@link Reach} is only what it might run.
 *
 * <p>Its digest is in saved keys, so a change of these rules lets the next harmless edit replace first answers.
 */
public final class PlainCode {
    private final Catalog catalog;
    private final SortedSet<String> parts = new TreeSet<>();
    private final Set<Symbol> seen = new HashSet<>();
    private final Set<Symbol> virtual = new HashSet<>();
    private final Set<String> made = new HashSet<>();
    private final Deque<Facts> unread = new ArrayDeque<>();

    public PlainCode(Catalog catalog, MethodModel function) {
        this.catalog = catalog;
        add(function);
        while (!unread.isEmpty()) {
            read(unread.remove());
            if (unread.isEmpty()) {
                made.forEach(this::addOverrides);
            }
        }
    }

    public Key digest() {
        return new Digest().add(parts.toArray()).finish();
    }

    private void read(Facts facts) {
        virtual.addAll(facts.virtual);
        facts.made.stream().filter(catalog::isRead).forEach(made::add);
        facts.calls().forEach(this::call);
        facts.fields.forEach(this::access);
    }

    private void addOverrides(String type) {
        Set<String> ancestors = catalog.classes.ancestors(type);
        virtual.stream()
                .filter(call -> ancestors.contains(call.owner()))
                .forEach(call -> call(new Symbol(type, call.name(), call.descriptor())));
    }

    private void call(Symbol call) {
        MethodModel target = catalog.isRead(call.owner()) ? catalog.classes.resolve(call) : null;
        if (target != null && catalog.isRead(Symbol.of(target).owner())) {
            add(target);
        }
    }

    private void add(MethodModel method) {
        if (seen.add(Symbol.of(method))) {
            Facts facts = catalog.facts(method);
            unread.add(facts);
            if (!Facts.isLambda(method)) {
                parts.add(Symbol.of(method) + " " + facts.digest);
            }
        }
    }

    private void access(Symbol reference) {
        FieldModel field = catalog.isRead(reference.owner()) ? catalog.classes.resolveField(reference) : null;
        if (field != null && !field.flags().has(AccessFlag.SYNTHETIC) && seen.add(Symbol.of(field))) {
            PossibleCalls.statementsWith(Symbol.of(field), catalog).forEach(statement -> {
                Facts facts = new Facts(catalog.classes, statement);
                unread.add(facts);
                parts.add(Symbol.of(field) + " " + facts.digest);
            });
        }
    }
}
