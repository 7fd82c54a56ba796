# Prints the name and the first error lines of each failed test in a log of pytest or CTest. For any other log,
# prints its first error lines, or else its last lines.
function print_line(line) { print substr(line, 1, 300) }
function begin_test(line) { print_line(line); has_tests = 1; remaining_count = 4; is_in_error = 0 }
function print_error(line) { if (remaining_count-- > 0) print_line("    " line) }

/^_+ .* _+$/ && /test|ERROR/ { begin_test($0); next }
/^ *[0-9]+\/[0-9]+ Test +#/ { remaining_count = 0; if (!/ Passed |\*\*\*Skipped/) begin_test($0); next }
/^E  |^\[XPASS\(strict\)\]|crashed (while running|during an expected failure)|\.py:[0-9]+: [A-Za-z]+$/ {
  print_error($0)
  next
}
/: Failure$|Sanitizer:|runtime error:|^terminate called/ { is_in_error = 1 }
is_in_error && NF > 0 { print_error($0) }
/error:|\.py:[0-9]+:[0-9]+: [A-Z][0-9]+ / && error_count < 12 { errors[error_count++] = $0 }
{ last_lines[NR % 12] = $0 }

END {
  if (has_tests) exit
  for (i = 0; i < error_count; ++i) print_line(errors[i])
  for (i = NR - 11; error_count == 0 && i <= NR; ++i) if (i > 0) print_line(last_lines[i % 12])
}
