package dev.knotwork.host;

import java.util.List;

/** The commands that start an attempt's two JVMs, up to their arguments. The caller may add to either. */
public interface MainJvms {
    /** For a class that does little. */
    List<String> small(Class<?> main);

    /** For the submitted command of this name, with its submitter's flags. */
    List<String> submitted(String command, List<String> flags);
}
