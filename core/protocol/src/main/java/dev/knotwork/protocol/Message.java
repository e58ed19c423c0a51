package dev.knotwork.protocol;

/** Something that one node tells another over a {@link Link}. */
public sealed interface Message
        permits KeyMessage,
                SectionMessage,
                WorkMessage,
                RunMessage,
                NodeMessage,
                UserMessage,
                ChildMessage,
                TrunkMessage {}
