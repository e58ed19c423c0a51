# Draws the plots of performance.md. In this folder, run: gnuplot efficiency.gnuplot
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
     "" index "peer" with linespoints title "Hazelcast, memory only" linecolor "#d55e00" linewidth 2 pointtype 5, \
     "" index "baseline" using 1:2:3:4 with yerrorlines title "Baseline" linecolor "#777777" linewidth 2 pointtype 9, \
     "" index "goal" with points title "Goal" linecolor "black" pointtype 2 pointsize 1.3

set output "by-workers.svg"
set title "One-slot workers at COST 1000, on one 32-core machine"
set xlabel "Workers, whose slots alone are counted"
unset logscale x
set xrange [0:34]
set yrange [50:100]
set xtics (4, 8, 16, 24, 32)
set key bottom left
plot "efficiency.dat" index "workers" with points title "One run" linecolor "#0072b2" pointtype 7, \
     "" index "workers" smooth unique with lines notitle linecolor "#0072b2" linewidth 2, \
     90 title "Goal" linecolor "black" dashtype 2
