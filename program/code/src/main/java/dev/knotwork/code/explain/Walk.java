package dev.knotwork.code.explain;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.inputs.Party;
import dev.knotwork.code.reach.OwnCalls;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Follows the authors' code from one method as far as the next functions, and tells who would be running each part. */
final class Walk {
    record Visit(MethodModel method, Party party) {}

    private static final Pattern HANDS_OVER = Pattern.compile(
            "java/lang/Thread[\\w$]*\\.(<init>|start|unstarted).*"
                    + "|java/util/concurrent/(\\w*(Executor|Pool)\\w*\\.(execute|submit|schedule)|CompletableFuture\\.\\w+Async).*");

    private static final String STREAMS = "java/util/stream/";

    private Walk() {}

    static List<Visit> from(MethodModel root, Party party, OwnCalls calls) {
        Map<Map.Entry<Symbol, Party>, Visit> found = new LinkedHashMap<>();
        Queue<Visit> open = new ArrayDeque<>(List.of(new Visit(root, party)));
        while (!open.isEmpty()) {
            Visit visit = open.remove();
            if (found.putIfAbsent(Map.entry(Symbol.of(visit.method), visit.party), visit) == null) {
                calls.calledBy(visit.method)
                        .forEach(next -> open.add(new Visit(next, runnerOf(Symbol.of(next), visit, party))));
            }
        }
        return List.copyOf(found.values());
    }

    private static Party runnerOf(Symbol callee, Visit caller, Party root) {
        if (callee.name().equals(ConstantDescs.CLASS_INIT_NAME)) {
            return Party.INITIALIZER;
        }
        if (caller.party == Party.INITIALIZER) {
            // A lambda that an initializer makes is mostly kept for later callers.
            return isLambdaOf(caller.method, callee) ? root : Party.INITIALIZER;
        }
        return handedOverBy(caller.method).contains(callee) ? Party.THREAD : caller.party;
    }

    /** The lambdas that a method makes. */
    static List<Lambda> lambdasIn(MethodModel method) {
        return codeOf(method).stream()
                .flatMap(step -> Stream.ofNullable(Lambda.of(step)))
                .toList();
    }

    private static boolean isLambdaOf(MethodModel method, Symbol callee) {
        return lambdasIn(method).stream().map(Lambda::target).anyMatch(callee::equals);
    }

    /** The lambdas that it gives straight to a thread, a pool or a parallel stream. */
    static Set<Symbol> handedOverBy(MethodModel method) {
        Set<Symbol> handedOver = new HashSet<>();
        List<Symbol> made = new ArrayList<>();
        boolean isParallel = false;
        for (Instruction step : codeOf(method)) {
            Lambda lambda = Lambda.of(step);
            if (lambda != null) {
                made.add(lambda.target());
            } else if (step instanceof InvokeInstruction invoke) {
                Symbol call = Symbol.of(invoke.method());
                boolean isOfStream = call.owner().startsWith(STREAMS);
                if ((isParallel && isOfStream)
                        || HANDS_OVER.matcher(call.owner() + "." + call.name()).matches()) {
                    handedOver.addAll(made);
                }
                made.clear();
                isParallel = call.name().matches("parallel(Stream)?")
                        || (isParallel && (!isOfStream || call.descriptor().contains(")L" + STREAMS)));
            }
        }
        return handedOver;
    }

    private static List<Instruction> codeOf(MethodModel method) {
        return method.code().map(code -> new Listing(code).instructions).orElse(List.of());
    }
}
