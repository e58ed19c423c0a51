# Draws the plot of figures-many-machines.md. In this folder, run: gnuplot workers.gnuplot
$long << END
38 93.4
202 90.9
202 91.8
800 89.5
800 92.0
END
$short << END
202 84.4
800 81.3
986 79.8
986 86.9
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
set xrange [25:1300]
set yrange [70:100]
set xtics (38, 202, 800)
unset mxtics
plot $long with points title "Runs of 100 to 148 s" linecolor "#0072b2" pointtype 7, \
     $short with points title "Runs of under a minute, on newly started JVMs" linecolor "#d55e00" pointtype 6, \
     90 title "Goal" linecolor "black" dashtype 2
