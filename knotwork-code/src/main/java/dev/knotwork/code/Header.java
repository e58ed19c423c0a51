package dev.knotwork.code;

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
record Header(int flags, List<String> supertypes, boolean usesKnotwork) {
    /** For a class outside the bundle. */
    static Header hierarchyOf(ClassModel model) {
        List<String> supertypes = new ArrayList<>();
        model.superclass().map(ClassEntry::asInternalName).ifPresent(supertypes::add);
        model.interfaces().forEach(type -> supertypes.add(type.asInternalName()));
        return new Header(model.flags().flagsMask(), supertypes, false);
    }

    static Header of(ClassModel model) {
        boolean usesKnotwork = false;
        for (PoolEntry entry : model.constantPool()) {
            usesKnotwork |= entry instanceof Utf8Entry text
                    && (text.equalsString(Classes.KNOT)
                            || text.equalsString(Classes.KNOTWORK)
                            || text.equalsString(Classes.USE_CODEC)
                            || text.equalsString(Classes.CLUSTER));
        }
        return new Header(model.flags().flagsMask(), hierarchyOf(model).supertypes, usesKnotwork);
    }

    static Header read(DataInput in) throws IOException {
        int flags = in.readUnsignedShort();
        List<String> supertypes = new ArrayList<>();
        for (int left = in.readUnsignedShort(); left > 0; left--) {
            supertypes.add(in.readUTF());
        }
        return new Header(flags, supertypes, in.readBoolean());
    }

    void write(DataOutput out) throws IOException {
        out.writeShort(flags);
        out.writeShort(supertypes.size());
        for (String supertype : supertypes) {
            out.writeUTF(supertype);
        }
        out.writeBoolean(usesKnotwork);
    }

    boolean is(int flag) {
        return (flags & flag) != 0;
    }

    /** Empty for {@code Object}. */
    String superclass() {
        return supertypes.isEmpty() ? "" : supertypes.getFirst();
    }
}
