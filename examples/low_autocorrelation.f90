! Returns a lower bound on the energy of a sequence whose spins are 1, -1, or 0 while they are undecided. It is
! the energy itself once all are decided. The work arrays are static, so two threads must not call it at once.
function bound_energy(length, spins) result(energy) bind(c)
  use iso_c_binding, only: c_int
  implicit none
  integer(c_int), value :: length
  integer(c_int), intent(in) :: spins(length)
  integer(c_int) :: energy
  integer, save :: correlations(64), undecided_counts(64)
  integer :: lag

  do lag = 1, length - 1
    correlations(lag) = sum(spins(1:length - lag) * spins(1 + lag:length))
    undecided_counts(lag) = count(spins(1:length - lag) * spins(1 + lag:length) == 0)
  end do
  energy = 0
  do lag = 1, length - 1
    energy = energy + max(abs(correlations(lag)) - undecided_counts(lag), mod(length - lag, 2))**2
  end do
end function
