package dev.knotwork.protocol;

import dev.knotwork.values.Rules;

/**
 * Who opens a link, and to what. Its credentials must allow the role and the service. A client reaches only the
 * {@link #HUB} service.
 *
 * @param service {@link #HUB}, {@link #CONTROL}, {@link #OPERATOR}, {@link #PEER}, {@link #TRUNK}, or the number of a shard
 * @param jdk the opener's {@link Rules#platform}
 * @param caller the end that accepts the link sets this from the certificate, whatever the opener said
 */
public record Hello(Role role, String name, int service, String jdk, Build build, Caller caller) {
    public static final int HUB = -1;
    public static final int CONTROL = -2;

    /** Takes the orders that only the holder of a node's credentials may give. */
    public static final int OPERATOR = -3;

    /** A worker that serves chunks to other workers. */
    public static final int PEER = -4;

    /** Carries a hub's links to all the shards of a machine. See {@link TrunkMessage}. */
    public static final int TRUNK = -5;

    public Hello(Role role, String name, int service) {
        this(role, name, service, Rules.platform());
    }

    public Hello(Role role, String name, int service, String jdk) {
        this(role, name, service, jdk, Build.HERE, Caller.operator(name));
    }

    public Hello from(Caller proven) {
        return new Hello(role, name, service, jdk, build, proven);
    }

    /** The same opener's greeting to another service. */
    public Hello to(int other) {
        return new Hello(role, name, other, jdk, build, caller);
    }

    /** Why a node refuses a link to a service that it does not have. */
    public static String lacks(int service) {
        return "this node has no service " + service + ". Check the list of coordinators";
    }

    public enum Role {
        CLIENT,
        WORKER,
        HUB,
        COORDINATOR,
        /** A worker that only reads chunks here, and has its claims at another hub. See {@link ChunkSources}. */
        READER
    }
}
