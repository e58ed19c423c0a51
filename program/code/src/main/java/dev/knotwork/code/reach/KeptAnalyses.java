package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Stored;
import dev.knotwork.code.library.WovenCache;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/** Keeps the members that an analysis has found, for the machine's later processes that have the same program. */
final class KeptAnalyses {
    private KeptAnalyses() {}

    static List<Symbol> get(WovenCache cache, String question, Supplier<? extends Collection<Symbol>> search) {
        byte[] bytes = cache.get(
                ";" + question,
                () -> Stored.bytes(out -> {
                    Collection<Symbol> found = search.get();
                    out.writeInt(found.size());
                    for (Symbol member : found) {
                        out.writeUTF(member.owner());
                        out.writeUTF(member.name());
                        out.writeUTF(member.descriptor());
                    }
                }));
        try (DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes))) {
            List<Symbol> members = new ArrayList<>();
            for (int left = in.readInt(); left > 0; left--) {
                members.add(new Symbol(in.readUTF(), in.readUTF(), in.readUTF()));
            }
            return List.copyOf(members);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
