! examples/c/rank.c in Fortran 2008.
! Usage: ROOTCAST_ENDPOINT=SOCKET rank PREFIX RANK SIZE

! The declarations of rootcast.h that this program uses.
module rootcast
  use, intrinsic :: iso_c_binding
  implicit none

  type, bind(c) :: rootcast_bytes
    type(c_ptr) :: data
    integer(c_size_t) :: size
  end type

  integer(c_int), parameter :: rootcast_put = 1

  type, bind(c) :: rootcast_operation
    integer(c_int) :: kind
    type(rootcast_bytes) :: key, value
    integer(c_int64_t) :: delta = 0, lease_id = 0, ttl_ms = 0
  end type

  type, bind(c) :: rootcast_entry
    type(rootcast_bytes) :: key, value
    integer(c_int64_t) :: modified_version
  end type

  type, bind(c) :: rootcast_result
    integer(c_int64_t) :: store, version
    type(c_ptr) :: entries
    integer(c_size_t) :: entry_count
    logical(c_bool) :: is_reset
  end type

  interface
    ! The message is the first field of the error.
    type(c_ptr) function rootcast_get_error() bind(c)
      import
    end function

    type(rootcast_bytes) function rootcast_wrap_string(text) bind(c)
      import
      type(c_ptr), value :: text
    end function

    integer(c_int) function rootcast_dial(endpoints, options, client) bind(c)
      import
      type(c_ptr), value :: endpoints, options
      type(c_ptr), intent(out) :: client
    end function

    type(c_ptr) function rootcast_new_session(client) bind(c)
      import
      type(c_ptr), value :: client
    end function

    integer(c_int) function rootcast_fence(session, name, rank, size, operations, operation_count, options, token) bind(c)
      import
      type(c_ptr), value :: session, options, token
      type(rootcast_bytes), value :: name
      integer(c_int), value :: rank, size
      type(rootcast_operation), intent(in) :: operations(*)
      integer(c_size_t), value :: operation_count
    end function

    integer(c_int) function rootcast_list(session, prefix, flags, options, result) bind(c)
      import
      type(c_ptr), value :: session, options
      type(rootcast_bytes), value :: prefix
      integer(c_int), value :: flags
      type(rootcast_result), intent(out) :: result
    end function

    subroutine rootcast_free_result(result) bind(c)
      import
      type(rootcast_result), intent(inout) :: result
    end subroutine
  end interface

contains

  ! Returns the bytes of text without its trailing blanks, and without a copy. text must be a variable with the target
  ! attribute, and keep its value while the bytes are in use. intent(inout) makes the compiler refuse an expression,
  ! whose temporary is freed before that.
  type(rootcast_bytes) function wrap_text(text)
    character(*), intent(inout), target :: text
    wrap_text = rootcast_bytes(c_loc(text), len_trim(text))
  end function

  function copy_text(bytes) result(text)
    type(rootcast_bytes), intent(in) :: bytes
    character(bytes%size) :: text
    character, pointer :: characters(:)
    call c_f_pointer(bytes%data, characters, [bytes%size])
    text = transfer(characters, text)
  end function

  subroutine exit_on_error(status)
    use, intrinsic :: iso_fortran_env, only: error_unit
    integer(c_int), intent(in) :: status
    if (status == 0) return
    write (error_unit, '(a)') copy_text(rootcast_wrap_string(rootcast_get_error()))
    stop 2
  end subroutine

end module

program run_rank
  use rootcast
  implicit none
  character(2048), target :: prefix, argument, key, name, address
  integer :: rank, rank_count, entry_index
  type(c_ptr) :: client, session
  type(rootcast_operation) :: puts(1)
  type(rootcast_result) :: listing
  type(rootcast_entry), pointer :: entries(:)

  if (command_argument_count() /= 3) error stop 'usage: rank PREFIX RANK SIZE'
  call get_command_argument(1, prefix)
  call get_command_argument(2, argument)
  read (argument, *) rank
  call get_command_argument(3, argument)
  read (argument, *) rank_count
  call exit_on_error(rootcast_dial(c_null_ptr, c_null_ptr, client))
  session = rootcast_new_session(client)

  write (key, '(a, "address/", i0)') trim(prefix), rank
  write (address, '("node", i0, ":29500")') rank
  puts(1) = rootcast_operation(rootcast_put, wrap_text(key), wrap_text(address))
  name = trim(prefix)//'published'
  call exit_on_error(rootcast_fence(session, wrap_text(name), rank, rank_count, puts, 1_c_size_t, c_null_ptr, c_null_ptr))

  key = trim(prefix)//'address/'
  call exit_on_error(rootcast_list(session, wrap_text(key), 0, c_null_ptr, listing))
  call c_f_pointer(listing%entries, entries, [listing%entry_count])
  write (*, '("rank ", i0, " sees", *(1x, a))') rank, (copy_text(entries(entry_index)%value), entry_index=1, size(entries))
  call rootcast_free_result(listing)
end program
