# Draws the plot of performance-scale.md. In this folder, run: gnuplot workers.gnuplot
$real << END
38 91.5
38 93.4
122 91.3
122 93.2
740 84.4
740 91.4
END
$simulated << END
800 90.8
END
set terminal svg size 720,400 font "sans-serif,13" background "white"
set output "by-workers.svg"
set title "One-core workers at COST 1000"
set xlabel "Workers, whose cores alone are counted"
set ylabel "Efficiency"
set format y "%g%%"
set grid ytics linecolor "#dddddd" linetype 1
set border 3
set tics nomirror
set key bottom left
set logscale x
set xrange [25:1100]
set yrange [70:100]
set xtics (38, 122, 740)
unset mxtics
plot $real with points title "Separate machines, runs of 24 to 132 s" linecolor "#0072b2" pointtype 7, \
     $simulated with points title "Simulated, 16 s" linecolor "#d55e00" pointtype 6, \
     90 title "Goal" linecolor "black" dashtype 2
