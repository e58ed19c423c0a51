package swaps;

/** A move in swap rates, in basis points: one amount at the short end, another at 30 years, and a line through both. */
record Shock(double shortEnd, double longEnd) {
    double at(int years) {
        return (shortEnd + (longEnd - shortEnd) * years / 30) / 10_000;
    }
}
