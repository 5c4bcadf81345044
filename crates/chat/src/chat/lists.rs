//! Lists that a template may change. minijinja's cannot be, but templates for Kimi keep a queue of calls in a `namespace`.

use minijinja::value::{Enumerator, Object, ObjectRepr, Value, ValueKind, ValueOrKwargs, from_args};
use minijinja::{Error, ErrorKind, State};
use std::sync::{Arc, Mutex, MutexGuard};

/// Jinja's function of that name. The lists that it is given have Python's `append` and `pop`.
pub fn namespace(fields: Option<ValueOrKwargs>) -> Result<Value, Error> {
    let Some(fields) = fields.map(ValueOrKwargs::into_value) else {
        return minijinja::functions::namespace(None);
    };
    let field = |key: Value| {
        let value = fields.get_item(&key)?;
        let is_list = value.kind() == ValueKind::Seq;
        Ok((
            key,
            if is_list { Value::from_object(List(Mutex::new(value.try_iter()?.collect()))) } else { value },
        ))
    };
    let fields = [Value::from_pairs(fields.try_iter()?.map(field).collect::<Result<Vec<_>, Error>>()?)];
    minijinja::functions::namespace(from_args::<(Option<ValueOrKwargs>,)>(&fields)?.0)
}

#[derive(Debug)]
struct List(Mutex<Vec<Value>>);

impl List {
    fn items(&self) -> MutexGuard<'_, Vec<Value>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Object for List {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Seq
    }

    fn get_value(self: &Arc<Self>, key: &Value) -> Option<Value> {
        self.items().get(key.as_usize()?).cloned()
    }

    fn enumerate(self: &Arc<Self>) -> Enumerator {
        Enumerator::Seq(self.items().len())
    }

    fn call_method(
        self: &Arc<Self>,
        _: &mut State<'_, '_>,
        method: &str,
        args: &[Value],
    ) -> Result<Value, Error> {
        match method {
            "append" => {
                let (item,): (Value,) = from_args(args)?;
                self.items().push(item);
                Ok(Value::from(()))
            }
            "pop" => {
                let ((index,), mut items): ((Option<isize>,), _) = (from_args(args)?, self.items());
                let index = index.unwrap_or(-1);
                let at = usize::try_from(index).ok().or(items.len().checked_add_signed(index));
                let at = at.filter(|&at| at < items.len());
                at.map(|at| items.remove(at))
                    .ok_or_else(|| Error::new(ErrorKind::InvalidOperation, "pop index out of range"))
            }
            _ => Err(ErrorKind::UnknownMethod.into()),
        }
    }
}
