# Draws the plot of figures-one-machine.md. In this folder, run: gnuplot efficiency.gnuplot
set terminal svg size 720,400 font "sans-serif,13" background "white"
set encoding utf8
set ylabel "Efficiency"
set format y "%g%%"
set grid ytics linecolor "#dddddd" linetype 1
set border 3
set tics nomirror
set key bottom right

set output "by-call-size.svg"
set title "The stress model on one machine, all 32 cores counted"
set xlabel "Size of a call: about 1.7 µs for each unit of COST"
set logscale x
set xrange [7:1400]
set yrange [0:100]
set xtics ("COST 10" 10, "COST 100" 100, "COST 1000" 1000)
unset mxtics
plot "efficiency.dat" index "knotwork" using 1:2:3:4 with yerrorlines title "Knotwork" linecolor "#0072b2" linewidth 2 pointtype 7, \
     "" index "peer" using 1:2:3:4 with yerrorlines title "Hazelcast, memory only" linecolor "#d55e00" linewidth 2 pointtype 5, \
     "" index "baseline" using 1:2:3:4 with yerrorlines title "Baseline" linecolor "#777777" linewidth 2 pointtype 9, \
     "" index "goal" with points title "Goal" linecolor "black" pointtype 2 pointsize 1.3
