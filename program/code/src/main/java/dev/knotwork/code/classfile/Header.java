package dev.knotwork.code.classfile;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.util.ArrayList;
import java.util.List;

/**
 * What a library's index says of a class, so that a worker knows the whole hierarchy without unpacking it.
 *
 * @param flags its access flags
 * @param supertypes its superclass, and then its interfaces
 * @param usesKnotwork whether it mentions Knotwork's API
 */
public record Header(int flags, List<String> supertypes, boolean usesKnotwork) {
    public static final String KNOT = "Ldev/knotwork/Knot;";
    public static final String USE_CODEC = "Ldev/knotwork/UseCodec;";
    public static final String KNOTWORK = "dev/knotwork/Knotwork";
    private static final String CLUSTER = "dev/knotwork/Cluster";

    /** For a class outside the bundle. */
    public static Header hierarchyOf(ClassModel model) {
        List<String> supertypes = new ArrayList<>();
        model.superclass().map(ClassEntry::asInternalName).ifPresent(supertypes::add);
        model.interfaces().forEach(type -> supertypes.add(type.asInternalName()));
        return new Header(model.flags().flagsMask(), supertypes, false);
    }

    public static Header of(ClassModel model) {
        boolean usesKnotwork = false;
        for (PoolEntry entry : model.constantPool()) {
            usesKnotwork |= entry instanceof Utf8Entry text
                    && (text.equalsString(KNOT)
                            || text.equalsString(KNOTWORK)
                            || text.equalsString(USE_CODEC)
                            || text.equalsString(CLUSTER));
        }
        return new Header(model.flags().flagsMask(), hierarchyOf(model).supertypes, usesKnotwork);
    }

    public static Header read(DataInput in) throws IOException {
        int flags = in.readUnsignedShort();
        List<String> supertypes = new ArrayList<>();
        for (int left = in.readUnsignedShort(); left > 0; left--) {
            supertypes.add(in.readUTF());
        }
        return new Header(flags, supertypes, in.readBoolean());
    }

    public void write(DataOutput out) throws IOException {
        out.writeShort(flags);
        out.writeShort(supertypes.size());
        for (String supertype : supertypes) {
            out.writeUTF(supertype);
        }
        out.writeBoolean(usesKnotwork);
    }

    public boolean is(int flag) {
        return (flags & flag) != 0;
    }

    /** Empty for {@code Object}. */
    public String superclass() {
        return supertypes.isEmpty() ? "" : supertypes.getFirst();
    }
}
