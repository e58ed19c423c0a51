package dev.knotwork.protocol;

import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Answers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gathers one run's answers into messages of bounded size, so that each node on their way handles many at once. */
public final class AnswerBlock {
    private static final int MOST_ANSWERS = 2048;
    private static final int MOST_BYTES = 128 << 10;

    private final long run;
    private final Consumer<Message> sender;
    private List<Answer> answers = new ArrayList<>();
    private int bytes;

    public AnswerBlock(long run, Consumer<Message> sender) {
        this.run = run;
        this.sender = sender;
    }

    public void add(Answer answer) {
        if (answers.size() == MOST_ANSWERS || bytes + answer.outcome().length > MOST_BYTES) {
            flush();
        }
        answers.add(answer);
        bytes += answer.outcome().length;
    }

    /** Its owner calls this in each turn of its loop. */
    public void flush() {
        if (!answers.isEmpty()) {
            List<Answer> full = answers;
            answers = new ArrayList<>(full.size());
            bytes = 0;
            sender.accept(full.size() == 1 ? full.getFirst() : new Answers(run, full));
        }
    }

    /** Answers of one job in a row share its number. */
    static void write(Answers block, WireWriter out) {
        List<Answer> answers = block.answers();
        out.fixed(block.run());
        for (int from = 0, to = 0; from < answers.size(); from = to) {
            long job = answers.get(from).ticket().job();
            while (to < answers.size() && answers.get(to).ticket().job() == job) {
                to++;
            }
            out.number(to - from);
            out.number(job);
            for (int i = from; i < to; i++) {
                out.number(answers.get(i).ticket().index());
                out.bytes(answers.get(i).outcome());
            }
        }
        out.number(0);
    }

    static Answers read(WireReader in) {
        long run = in.fixed();
        List<Answer> answers = new ArrayList<>();
        for (int count; (count = in.below(in.remaining() + 1)) > 0; ) {
            long job = in.number();
            for (int i = 0; i < count; i++) {
                answers.add(new Answer(run, new Ticket(job, in.integer()), in.bytes()));
            }
        }
        return new Answers(run, answers);
    }
}
