package dev.knotwork.stress;

import dev.knotwork.Cluster;
import java.util.AbstractList;
import java.util.List;

/** One top-level call: the value of a portfolio under a scenario. */
public record Request(Model model, int portfolio, int scenario) {
    /** Every request of a run, scenario by scenario. They are made as they are read. */
    public static List<Request> all(Model model, int scenarios) {
        int size = Math.multiplyExact(model.portfolios(), scenarios);
        return new AbstractList<>() {
            @Override
            public Request get(int index) {
                return at(model, index);
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    public static Request at(Model model, int index) {
        return new Request(model, index % model.portfolios(), index / model.portfolios());
    }

    /** Values the request at each index. */
    public static Cluster.ItemWork<Integer, Double, RuntimeException> byIndex(Model model) {
        return index -> value(at(model, index));
    }

    public static double value(Request request) {
        return Valuation.portfolio(request.model, request.portfolio, request.scenario);
    }
}
